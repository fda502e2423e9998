# An upsert that matched two rows updated another one than MySQL

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of clients and connectors.
- **Symptom:** With a nullable unique key before a `NOT NULL` one, the upsert updated the duplicate of the first.
- **Cause:** Keys were searched in the order of their declaration. MySQL sorts them by nullability and then by prefixes.
- **Fix:** The origin searches in MySQL's order, and leaves the search to replay only if both orders agree.
- **Cost:** On a table whose keys are declared in another order, finding the duplicate is a read and can conflict.
- **Test:** `internal/sql/testdata/write_order.txt`, whose results equal MySQL 8.4's.
