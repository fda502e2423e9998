# Some rare expressions and spellings differ from MySQL 8.4

- **Status:** fixed, or documented as differences
- **Severity:** wrong answers and refusals
- **Found by:** an independent model-run check of the SQL fixes, and reruns of its comparisons.
- **Symptom:** `id IN (SELECT '9007199254740993')` also matches 9007199254740992 if the subquery has `FROM`, `WHERE` or `ORDER BY`. A subquery without a table obeys `LIMIT 0` and evaluates `UUID()` for each row, and a view's `(SELECT flag)` is `tinyint(1)` in `information_schema`, where MySQL has `int`. `@@collation_database` is always the default collation. On a binary connection, a view's `MAX('Open')` compares as bytes, `FIELD` with a text column does not, `JSON_SET` stores a string parameter as base64, and `COERCIBILITY(UUID())` is 3 instead of 4. A table's `CHARSET` or `COLLATE` option overrides a `CONVERT TO` of the same statement. `SET @@transaction_read_only` applies to the session instead of the next transaction. A pending `SET TRANSACTION READ ONLY` refuses a schema statement, and a second `BEGIN` or a `FOR UPDATE` in autocommit ends that mode. Error 1064 refuses the unquoted alias `é$`, `ALTER TABLE` without a clause or with `PACK_KEYS=DEFAULT` or `ORDER BY`, and an unquoted `binary` after `SET NAMES ... COLLATE`, `character_set_filesystem` or a quoted variable name.
- **Cause:** `IN` compares with a column of its subquery, which is not row-independent, so both operands become doubles. The grammar lacks those spellings. The other causes were not traced.
- **Fix:** Partial. `IN` and `NOT IN` compare a column exactly with a string constant that is the left operand or the whole subquery. Doing so for every operator and expression differed from MySQL in dozens of comparisons, and was narrowed. With `FROM`, MySQL itself compares doubles in a select list, and a test without the subquery's column would scan the subquery for each outer row. `ENGINE 'InnoDB'` and `CONVERT TO CHARSET` are accepted. The rest was not attempted. The result for `MAX('Open')` is a side effect of [comparing a view's literals as bytes](binary-connection-collation-is-ignored.md), which corrected the seven other forms tested.
- **Final fix:** `column IN (SELECT constant FROM ...)` is `EXISTS (...) AND column = constant`, which is exact and runs the subquery once. A `CONVERT TO` after a collation option sets the default. A schema statement ends a pending `SET TRANSACTION READ ONLY`. The spellings are accepted, except for `ALTER TABLE ... ORDER BY` and `binary` after a quoted variable name, which fail with a clear error. The forms that follow from MySQL's plans or from its binary connection remain, and `docs/reference/sql-compatibility.md` lists them.
- **Cost:** None.
- **Test:** `TestRareSpellingsOfMySQLAreAccepted`, `TestQuantifiedComparisonOfAStringConstantWithABigintIsExact` and `TestAlterTableAcceptsAQuotedEngineAndConvertToCharset` in `internal/sql/mysql_differences_test.go`.
