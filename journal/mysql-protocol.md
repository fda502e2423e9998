# The MySQL protocol

The plan was to use the Vitess server that go-mysql-server ships with. Reading its source changed that (83a498c).

| In the library | Consequence |
|---|---|
| `RequireSecureTransport` was not enforced | A client could log in without TLS |
| No limit on a packet's size | One client could exhaust the node's memory |
| An error after the first row closed the connection | An overflow or `KILL QUERY` would look like a network failure |
| A multi-statement query continued after an error | `BEGIN; UPDATE ...; COMMIT` could commit in part |
| A string literal such as `':v1'` counted as a parameter | Wrong parameter counts |
| A map of bind variables for each execution | Allocations on the most frequent path |

None of these could be fixed from a handler, so the choice was a fork or a small server of our own. `internal/sql/wire` has no cursors,
compression or `COM_FIELD_LIST`.

## Where the height goes

A result must state its height without a second round trip and without changing its columns. Most drivers hide session tracking data, and a
warning's text needs another query. Column metadata remained. No single field suits every driver: some expose only the table name, and
Connector/J builds `UPDATE` statements from the database name. Hence `ledger_label`, with a default that depends on the client's name.
