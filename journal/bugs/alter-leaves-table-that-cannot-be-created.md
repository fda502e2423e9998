# `ALTER TABLE` left definitions that `CREATE TABLE` refuses

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of clients and connectors.
- **Symptom:** After an indexed column became `TEXT`, a column of a `SET NULL` key `NOT NULL`, a key's column another signedness, or a default unrepresentable by `CONVERT TO`, the table's dump dropped it and could not create it.
- **Cause:** The checks ran when an index, key or default was declared, and not on the resulting schema.
- **Fix:** `checkDefinition` validates the result of both statements, including the keys of child tables. A violation that the table already has does not prevent other changes. While `unique_checks` and `foreign_key_checks` are both 0, as in a dump, `CREATE TABLE` accepts these violations with a note, so that existing tables load.
- **Cost:** Such migrations fail, as in MySQL, whose code for `SET NULL` is 1830 instead of 3780. Unlike in MySQL, widening a `CHAR` parent beyond its `VARCHAR` child fails too, as that `CREATE TABLE` does.
- **Test:** `internal/sql/definition_rules_test.go`.
