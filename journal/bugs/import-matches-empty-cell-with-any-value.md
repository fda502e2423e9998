# An import reports rows with empty cells as absent or stored when they are not

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the fixes to the client and the importer.
- **Symptom:** With empty cells in two `NOT NULL DEFAULT` columns, repeating an import on an untouched table is refused, with the advice to pass `--restart`. A new row is reported as stored if another differs only in such a column, and an update of that column goes unnoticed. No release had this bug.
- **Cause:** An empty cell of a defaulted column matched any value, and rows were paired with lines greedily.
- **Fix:** An empty cell is compared as the literal default of each definition. Only a value that the server computes matches any value, and augmenting paths extend the greedy pairs to a maximum matching. A first version stored rows twice if a default was changed and reverted, because bisection misses such a definition. The search for equal rows therefore takes the heights of definitions from the change list.
- **Cost:** The search for equal rows reads the change list once more, without the rows' values; not measured.
- **Test:** None. A [progress row](../import.md#resuming-from-a-progress-row) has replaced the keys and the comparison with the table's rows that this fix changed.
