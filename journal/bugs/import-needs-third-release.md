# The importer cannot load a second file through a replica node of f674e1a

- **Status:** open
- **Severity:** other promise
- **Found by:** an independent model-run test of upgrades.
- **Symptom:** For a table without a key it fails with error 1105 and writes nothing. The importer of f416a5f works there.
- **Cause:** By reading, `scanChanges` names the columns of `LEDGER_CHANGES` by position, and f674e1a has fewer.
- **Fix:** Not attempted. The changelog says to upgrade that release's replica nodes before the importer.
- **Cost:** None.
- **Test:** None yet. The reproduction needs the executable of f674e1a.
