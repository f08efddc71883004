//! The public messages. Each private one has such a test beside its type.

use tuplelog_protocol::message::{ClientMessage, ServerMessage};
use tuplelog_protocol::peer::{AgentMessage, HolderRequest, HolderResponse, WorkerMessage};
use tuplelog_protocol::shim::{ShimReply, ShimRequest};
use tuplelog_replication::PeerMessage;
use tuplelog_wire_fixture::assert_compatible;

#[test]
fn requests_to_servers_are_compatible_and_declare_their_wire_version() {
    for (version, message) in assert_compatible::<ClientMessage>("client") {
        assert_eq!(message.body.get_wire_version(), version, "{message:?}");
    }
}

#[test]
fn messages_of_servers_are_compatible() {
    assert_compatible::<ServerMessage>("server");
    for (version, message) in assert_compatible::<PeerMessage>("replication") {
        assert_eq!(message.get_wire_version(), version, "{message:?}");
    }
}

#[test]
fn messages_of_agents_and_shims_are_compatible() {
    assert_compatible::<WorkerMessage>("worker");
    assert_compatible::<AgentMessage>("agent");
    assert_compatible::<HolderRequest>("holder-request");
    assert_compatible::<HolderResponse>("holder-response");
    assert_compatible::<ShimRequest>("shim-request");
    assert_compatible::<ShimReply>("shim-reply");
}
