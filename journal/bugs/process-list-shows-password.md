# The process list showed a password from a later statement of a packet

- **Status:** fixed
- **Severity:** security
- **Found by:** an independent model-run test of open leads.
- **Symptom:** An account with `PROCESS` saw another session's `IDENTIFIED BY` clause.
- **Cause:** The list showed the whole rest of the packet, and hid an account statement only once it ran.
- **Fix:** The list shows the first statement alone, and a placeholder if that has a password clause.
- **Cost:** Listing tokenizes each running statement; not measured.
- **Test:** `TestProcessListOmitsTheLaterStatementsOfAPacket` in `internal/sql/engine/process_test.go`. The original reproduction passes.
