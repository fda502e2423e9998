# Roles, client certificates and read-only nodes beside an earlier release

## Problem

An operations review asked for roles, `REQUIRE X509` and a node for reports. All three change what a party's nodes must agree on, and a
party is upgraded one node at a time.

## Accounts

| Option | Result |
|---|---|
| A second record for roles and requirements | Not built. A 0.4.0 node would ignore it, and admit a login without its certificate |
| A new version of the one record, always | Not built. A 0.4.0 node refuses it, so the first account change of an upgrade would lock its users out |
| The new version only while a role or requirement exists, and only from format version 4 | Chosen. A 0.4.0 node has stopped by then, and would still refuse the record |

Granting a role needs each of its privileges with `GRANT OPTION`. MySQL accepts `SUPER`, but here that has only allowed `KILL`, so its holders would have gained every role.

## Read-only nodes

| Option | Result |
|---|---|
| A new node role in the membership | Not built. It changes signed bytes and both checkers, for a matter inside one party |
| Stay detached | Used below format version 4. A detached sibling turns the reports off, so the writers wait for each other for up to 400 ms instead of 12 ms |
| A mark that the siblings treat like a removal | Chosen. It reuses the path of `key revoke`. A 0.4.0 node would read it as detached and stop asking for reports, so it needs format version 4 |

The read-only node asks a writer for a read height. A writer that needs reports has none while it is idle, and would refuse, so it now waits up to 24 ms for one.
A removal used to leave the removed node's last reports valid for 12 ms. They are now dropped.

One run with three writers, one read-only node and one log node on one loaded machine, data in memory, and one `mariadb` client over TLS:

| Case | Median | Maximum |
|---|--:|--:|
| 300 commits | 1.5 ms | 2.7 ms |
| 400 commits, during which the read-only node is paused | 1.7 ms | 10.2 ms |
| 300 commits, during which a writer is paused | 2.4 ms | 20.4 ms |
| 60 reads on the idle read-only node | 1.3 ms | 2.4 ms |
