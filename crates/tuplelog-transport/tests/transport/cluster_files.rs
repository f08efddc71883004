use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

use tempfile::TempDir;
use tuplelog_protocol::cluster::ClusterSettings;
use tuplelog_protocol::message::Role;
use tuplelog_transport::{ClusterFile, ClusterFileError, create_cluster_files, renew_credentials};

use crate::support::Cluster;

#[test]
fn moved_directory_loads_with_its_roles_and_settings() {
    let parent = TempDir::new().unwrap();
    let root = parent.path().canonicalize().unwrap();
    let (old, new) = (root.join("old"), root.join("new"));
    create_cluster_files(&old, ClusterSettings::new(5), &["localhost:7000".into()]).unwrap();
    fs::rename(&old, &new).unwrap();

    for (name, role) in [("client", Role::Client), ("agent", Role::Agent), ("server", Role::Server)]
    {
        let file = ClusterFile::load(new.join(format!("{name}.toml"))).unwrap();
        assert_eq!(file.role(), role);
        assert_eq!(file.seeds(), ["localhost:7000"]);
        assert_eq!(
            file.settings().cloned(),
            (role == Role::Server).then(|| ClusterSettings::new(5))
        );
        assert_eq!(file.get_client_file_path(), new.join("client.toml"));
        assert!(!file.get_bootstrap_token_path().exists());
        let mode = fs::metadata(new.join(format!("{name}.pem"))).unwrap().permissions().mode();
        assert_eq!(mode & 0o777, 0o600);
    }
}

#[test]
fn existing_cluster_is_not_overwritten() {
    let cluster = Cluster::create();
    fs::remove_file(&cluster.paths.bootstrap_token).unwrap();
    let credential = fs::read(cluster.get_path("server.pem")).unwrap();

    let result = create_cluster_files(&cluster.get_path(""), ClusterSettings::new(3), &[]);

    assert!(matches!(result, Err(ClusterFileError::AlreadyExists { .. })), "{result:?}");
    assert_eq!(fs::read(cluster.get_path("server.pem")).unwrap(), credential);
    assert!(!cluster.paths.bootstrap_token.exists());
}

#[test]
fn edited_files_may_have_a_byte_order_mark_and_crlf() {
    let cluster = Cluster::create();
    for file_name in ["server.toml", "server.pem", "authority.pem"] {
        cluster.edit_file(file_name, |text| {
            format!("\u{feff}{}", text.replace("\"10s\"", "\"1m 500ms\"").replace('\n', "\r\n"))
        });
    }
    let file = ClusterFile::load(&cluster.paths.server_file).unwrap();
    assert_eq!(file.settings().unwrap().lease, Duration::from_millis(60_500));
}

#[test]
fn invalid_file_is_reported_with_its_cause() {
    for (old, new, expected) in [
        ("authority =", "authorty =", "line 2"),
        ("\"authority.pem\"", "\"\"", "authority is empty"),
        ("\"server.pem\"", "\"\"", "credential is empty"),
        ("\"rendezvous\"", "\" \"", "rendezvous_directory is empty"),
        ("\"client.toml\"", "\"\"", "client_file is empty"),
        ("lease =", "leese =", "unknown field `leese`"),
        ("replica_count = 3", "replica_count = 2", "replica_count is 2"),
        ("tuple_shard_count = 12", "tuple_shard_count = 4000000000", "from 1 to 16384"),
        ("chunk_shard_count = 9", "chunk_shard_count = 0", "chunk_shard_count is 0"),
        ("lease = \"10s\"", "lease = \"500ms\"", "lease is 500ms"),
        ("seeds = []", "seeds = [\"node0\"]", "\"node0\" must have the form HOST:PORT"),
    ] {
        let cluster = Cluster::create();
        cluster.edit_file("server.toml", |text| text.replace(old, new));
        let message = ClusterFile::load(&cluster.paths.server_file).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn missing_credential_is_reported_with_its_path() {
    let cluster = Cluster::create();
    fs::remove_file(cluster.get_path("client.pem")).unwrap();
    let error = ClusterFile::load(&cluster.paths.client_file).unwrap_err();
    assert!(
        matches!(error, ClusterFileError::Credential { path, .. } if path.ends_with("client.pem"))
    );
}

#[test]
fn file_of_another_role_is_refused() {
    let cluster = Cluster::create();
    let error = ClusterFile::load_for_role(&cluster.paths.client_file, Role::Server).unwrap_err();
    assert!(matches!(error, ClusterFileError::WrongRole { actual: Role::Client, .. }));
}

#[test]
fn nodes_and_renewals_refuse_an_existing_directory_that_any_user_can_write_or_rename() {
    let outer = tempfile::tempdir().unwrap();
    let (parent, directory) = (outer.path().join("parent"), outer.path().join("parent/cluster"));
    let paths = create_cluster_files(&directory, ClusterSettings::new(3), &[]).unwrap();
    let set_mode = |path: &Path, mode| fs::set_permissions(path, fs::Permissions::from_mode(mode));
    set_mode(outer.path(), 0o755).unwrap();
    for (parent_mode, mode, is_accepted) in [
        (0o755, 0o777, false),
        (0o755, 0o1777, false),
        (0o777, 0o755, false),
        (0o1777, 0o775, true),
    ] {
        set_mode(&parent, parent_mode).and(set_mode(&directory, mode)).unwrap();
        let errors = [
            ClusterFile::load_for_role(&paths.server_file, Role::Server).err(),
            ClusterFile::load_for_role(&paths.agent_file, Role::Agent).err(),
            renew_credentials(&directory, None).err(),
        ];
        for error in errors {
            assert_eq!(error.is_none(), is_accepted, "{parent_mode:o} {mode:o}: {error:?}");
            assert!(error.is_none_or(|error| error.to_string().contains("chmod o-w")));
        }
    }
}

#[test]
fn client_refuses_exactly_the_files_that_any_user_can_replace() {
    let set_mode = |path: &Path, mode| fs::set_permissions(path, fs::Permissions::from_mode(mode));
    for (name, mode, is_replaceable) in [
        ("parent", 0o777, true),
        ("parent", 0o1777, false),
        ("parent/cluster", 0o777, true),
        ("parent/cluster", 0o1777, false),
        ("parent/cluster", 0o775, false),
        ("parent/cluster/client.toml", 0o666, true),
        ("parent/cluster/client.toml", 0o664, false),
        ("parent/cluster/client.pem", 0o602, true),
        ("parent/cluster/authority.pem", 0o666, true),
        ("parent/cluster/server.toml", 0o666, false),
        ("links", 0o777, true),
    ] {
        let outer = tempfile::tempdir().unwrap();
        let (directory, links) = (outer.path().join("parent/cluster"), outer.path().join("links"));
        let paths = create_cluster_files(&directory, ClusterSettings::new(3), &[]).unwrap();
        fs::create_dir(&links).unwrap();
        std::os::unix::fs::symlink(paths.client_file, links.join("client.toml")).unwrap();
        for path in [&directory, &links, &outer.path().join("parent")] {
            set_mode(path, 0o755).unwrap();
        }
        set_mode(&outer.path().join(name), mode).unwrap();
        // The temporary directory itself may be below a private one.
        let is_searchable = |path: &Path| path.metadata().unwrap().permissions().mode() & 0o11 != 0;
        for outer_mode in [0o700, 0o755] {
            set_mode(outer.path(), outer_mode).unwrap();
            let error = ClusterFile::load(links.join("client.toml")).err();
            let is_refused = is_replaceable && outer.path().ancestors().all(is_searchable);
            assert_eq!(error.is_some(), is_refused, "{name} {mode:o} {outer_mode:o}: {error:?}");
            assert!(error.is_none_or(|error| error.to_string().contains("chmod o-w")));
        }
    }
}

#[test]
fn nodes_refuse_a_cluster_file_or_rendezvous_directory_that_any_user_can_write() {
    for (name, expected) in [
        ("server.toml", [false, true]),
        ("agent.toml", [true, false]),
        ("client.toml", [false, false]),
        ("authority.pem", [false, false]),
        ("rendezvous", [false, true]),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let paths = create_cluster_files(directory.path(), ClusterSettings::new(3), &[]).unwrap();
        fs::create_dir_all(directory.path().join("rendezvous")).unwrap();
        fs::set_permissions(directory.path().join(name), fs::Permissions::from_mode(0o777))
            .unwrap();

        let results = [(&paths.server_file, Role::Server), (&paths.agent_file, Role::Agent)]
            .map(|(path, role)| ClusterFile::load_for_role(path, role).is_ok());

        assert_eq!(results, expected, "{name}");
    }
}

#[test]
fn directory_that_any_user_can_write_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    fs::set_permissions(&directory, fs::Permissions::from_mode(0o777)).unwrap();
    let error = create_cluster_files(directory.path(), ClusterSettings::new(3), &[]).unwrap_err();
    assert!(format!("{error:?}").contains("chmod o-w"), "{error:?}");
}
