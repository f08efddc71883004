# Security review of datagrams, agents and rollback markers

A model that had not written this code read it, assuming other users on the machines and the network who have no credential.
Each fault was confirmed with a unit test that failed before the fix. Nothing was fuzzed or flooded.

## Faults

| Fault | Consequence, by reading | Test |
|---|---|---|
| An agent accepted a data directory that another user had created first. The manual suggests `/tmp/tuplelog-agent`. Servers, `init` and `local start` had the same code. | The owner can replace `fifos/` and so the socket of the agent. It then receives checkpoints, and supplies those that workers restore. | `directory_that_another_user_created_first_is_refused` |
| A server that reopened its logs, as after retiring a store, did not check its marker directory again. If a cleanup had removed it, it returned with mode 0755. | The name is public by then, so another user can create it and supply markers. | `removed_marker_directory_is_recreated_private_and_refused_if_another_user_owns_it` |

All of these now call `create_trusted_directory`. The tests change an owner, so their refusals are checked only as root.

| Rule | Verdict |
|---|---|
| The user must own the directory | Insufficient: the owner of a parent can exchange it. |
| The user or root must own every ancestor | Refuses a project directory that belongs to a colleague. |
| Refuse, or correct, a mode that lets others write | Refuses or alters volumes that an operator made writable on purpose. |
| *Chosen:* no component in a world-writable directory may belong to another user | These are the names that a stranger can occupy. It also refuses a colleague's directory directly in a world-writable `/scratch`, which looks the same. |

## Checked without a finding

| Subject | Why it holds |
|---|---|
| Key origin and direction | Two `getrandom` keys for each offer, sent in TLS and omitted from `Debug`. A reflected datagram fails under the other key. |
| Nonces | A `Cipher` cannot be cloned. An offer is installed only in the state `Requested`, each `Open` draws new keys, and a path ends with its connection. After a fork, `ProcessLocal` withholds the driver. |
| Replay window | It changes only after the tag is verified, or through TLS. Every `Recover` of an old key precedes the next `Open` on the connection, so it cannot advance the new window. |
| Roles | Datagrams and frames share `dispatch_message`. A path request in a datagram is ignored. |
| Forwarding | The relay uses the server role, but can only build `Request::Call`, which every role may send. It dials only known stores, and reserves its budget first. |
| Reflection and addresses | The reply goes to the IP address of the connection. An observer who delivers a copy first from another port of that address diverts encrypted replies until the next datagram; they are recovered by TCP. |
| Allocation and panics | Fixed buffers of 1,452 and 512 bytes; checked header slices; no decoding before authentication; 256 datagrams for each pass. A holder reserves its quota before it reads data, and refuses excess bytes. |
| The listener of an agent | Any role completes the handshake, but only an agent is served. The dialer checks the authority, the role and the agent id. A worker checks the digest of what it restores. |
| The shim | It gets its record and its FIFO as descriptors, and the worker inherits neither. Names are escaped in output paths. |
| Marker lookup | It follows no link, and checks owner and mode. The page is written before it is mapped, so a full tmpfs is an error at the start and no SIGBUS later. |

## Left as it is

- Only the client enforces the limit of 2^23 datagrams for a key. A client that ignores it weakens only its own path.
- A download does not limit the pieces of a holder to the announced length. Holders have the agent credential.
- Output files are opened through symbolic links, in a directory whose owner is not checked.
- Unauthenticated connections could take most descriptors of an agent with a low limit. They now get
  [at most a quarter](bugs/idle-connections-block-recovery.md).
