# A read-only credential read the passwords of a submitter

**Found by** a model that tested the caveats of the manual, and did not write them.

**How it showed.** `process replay worker-0 -- env` printed `PGPASSWORD`, `MYSQL_PWD` and the password in `DATABASE_URL`.

**Cause.** `run` omitted only variables with one of nine whole words, and `GetJobSpec` returned the rest to every credential.

**Fix.** No list of names is sound, so a restricted credential gets no inherited variable at all. `GetJobSpec` now requires an unrestricted one, and
the server substitutes `GetRedactedJobSpec`, so commands of earlier releases still work. Variables that the submitter named stay visible unless they look like
secrets, because they are the parameters that a replay needs. So does the standard input.

For disks and backups the list is wider: endings such as `PASSWORD`, five well-known names, and URLs with a password. The endings `PASS`, `PWD` and `PAT` were
rejected: a model that lacks its `SECOND_PASS` may silently compute something else.

**Cost.** A replay with a restricted credential must set the inherited variables that its program reads. A job that needs a newly recognized secret needs `--env NAME`.

**Test.** `test_restricted_credential_reads_only_plain_named_variables`, and `secrets_are_recognized_by_their_names_and_by_passwords_in_urls`.
