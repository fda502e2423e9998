# Saving an unchanged confidential value could violate the policy

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of confidential columns.
- **Symptom:** After a column of the rule was dropped, an ORM's update of all columns got error 1142 under `NEW.c <=> OLD.c`. So did one in a table with over 64 columns.
- **Cause:** Any assignment replaced a payload that had a dropped column. In a wide table, an unchanged plaintext counted as new if its column shared a bit with a changed one.
- **Fix:** Only `SET c = c` removes dropped columns, and an unchanged value stays sealed.
- **Test:** `TestAssigningUnchangedValuesKeepsAFixedPayload` in `internal/sql/confidential_keys_test.go`.
