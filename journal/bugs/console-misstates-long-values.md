# The console misstated the size and the changes of long values

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the console.
- **Symptom:** A BLOB of 1,500 bytes read "3002 bytes in total", and a change at the end of a long text was neither shown nor mentioned.
- **Cause:** The size was that of the printed text, and only the excerpt at the first difference was compared.
- **Fix:** A cell counts its omitted characters, and says if the omitted ends differ.
- **Cost:** None known.
- **Test:** `TestPagesReportFailedJobAndOmittedChanges` in `test/console/timeline_test.go`, in Chromium.
