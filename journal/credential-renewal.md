# Renewing credentials, and agents as listeners

The manual told operators to replace the four PEM files after a leak. Every server then exited: the cluster id in `store.json`
was the digest of the authority.

| Where the id could live | Verdict |
|---|---|
| Rewrite `store.json` on every server | The command would have to reach every data directory, and half a run of it splits the cluster. |
| A key in the three TOML files | Operators edit those per machine, so a renewal would have to merge them. |
| Keep the key of the authority, and issue new leaves | A leak of that key could never be repaired. |
| *Chosen:* a line of text in `authority.pem` | Only the PEM files change. That file is replaced first, so an interrupted renewal can be repeated. |

Rendezvous entries keep the digest of the authority as their label. With the cluster id there, a client with old files would
take the servers for its own, fail each handshake as "another cluster", and retry forever instead of reporting its credential.

Peer checkpoints need agents to accept connections, and the agent certificate has no `serverAuth` usage. Adding it would have
made a renewal part of the upgrade. Instead the dialer checks an agent with the verifier that servers use for clients, and then
checks the role in its name.
