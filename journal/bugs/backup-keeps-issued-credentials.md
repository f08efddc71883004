# A backup had the keys of restricted credentials

**Found by** a model that tested the tools of operators, and did not write them. After `credentials issue --output-dir CLUSTER/reader`, each backup had a
valid key for the running cluster, although the runbook says that it has no credentials.

**Cause.** The backup omitted credentials by their eight names at the top of the cluster directory.

**Fix.** It also omits any file that is a credential by its contents: a private key, and a certificate that names a role. So a copy such as `server.pem.old`
is omitted too, and a key of another program is not.

**Cost.** Each file of up to 8 KiB is read once more.

**Test.** `test_backup_has_no_issued_credential`.
