# An upsert that matches two rows can update another one than MySQL

- **Status:** not a bug
- **Severity:** wrong answer
- **Found by:** an independent model-run test of clients and connectors.
- **Symptom:** With a nullable unique key before a `NOT NULL` one, the upsert updated the duplicate of the first.
- **Cause:** Keys are searched in the order of their creation. MySQL guarantees no order, and sorts the keys of one `CREATE TABLE` by nullability and prefixes.
- **Fix:** None; `docs/reference/sql-compatibility.md` states the rule. An attempt sorted the keys at each upsert, and was undone. In an independent model-run test, it changed results that had matched MySQL for indexes added after `CREATE TABLE`.
- **Cost:** None.
- **Test:** `internal/sql/testdata/write_order.txt`.
