# Repeating an import takes quadratic time if defaulted columns have empty cells

- **Status:** fixed
- **Severity:** hang
- **Found by:** an independent model-run test of the fixes to the client and the importer.
- **Symptom:** With 20 defaulted columns and half of the cells empty, repeating an import of 30,000 rows has no result in 100 s. No release had this bug.
- **Cause:** Each row of the table was hashed once for each pattern of empty cells in the file.
- **Fix:** Literal defaults are compared as values. Columns with computed defaults are the levels of a trie, so a lookup visits only matching prefixes. A first version listed all matching lines for each row, and exceeded 30 s for rows that differ only in 20 computed columns. They are now listed only if the first is taken.
- **Cost:** A map entry per row for each column with a computed default after the first. The repetition takes 1.9 s, and 1.3 to 4.4 s with 20 computed defaults, on a loaded 8-core machine.
- **Test:** None. A [progress row](../import.md#resuming-from-a-progress-row) has replaced the keys and the comparison with the table's rows that this fix changed.
