# The console proved another key or column than the one on screen

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the console.
- **Symptom:** The bundle for a key that ends in a carriage return proved its absence. After a change of As of, a search by one column ran on another. An empty string could not be selected.
- **Cause:** A text input removes line breaks, and empty inputs were dropped. A search named only an index, which can be absent or have other columns at another height.
- **Fix:** An unedited input keeps its exact value. A search names its columns, and the page and the verifier choose an index that starts with them at the selected height. Without one, the page scans a single column, and any other request is refused.
- **Cost:** None known.
- **Test:** `TestBundleProvesTheSelectionOnScreen` in `test/console/selection_test.go`. The report had no script.
