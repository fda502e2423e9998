# Keys, secrets and units that survive a restore

## Problem

Following the manual as a new operator ended in four dead ends: a rotated key did not start without a second file that
the backup list omitted, a retired key looked like an outage, a new party secret lost the accounts, and the systemd
units made the generated data directory read-only. Only the chosen options were built.

| Problem | Chosen | Rejected |
|---|---|---|
| A rotated key needs the membership | A second PEM block in the key file, which earlier releases ignore | Taking it from the backup fails if the backup predates the rotation |
| A retired key | Report the peers' TLS alert in the log and status | Exiting would let one lagging or dishonest peer stop a node. The node's own ledger can predate the rotation |
| A new party secret | Copy the account record once, by command | A setting for the previous secret would keep a leaked one on every node. Tokens cannot be copied: a record's name is a keyed hash of the token, which no node stores |
| Read-only paths | `ReadWritePaths` for the documented ones, and the remedy in the error | Resolving `data_dir` against `$STATE_DIRECTORY` would make `restore`, run from a shell, fill another directory |
