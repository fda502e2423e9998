# A timeline did not mark a value that a rewrite converted

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the console.
- **Symptom:** A rewrite rounded 14655.77, and the timeline showed an unmarked "Copied". If a quorum made the change, the last voter appeared as its only author.
- **Cause:** A copied row has no previous version in its own table.
- **Fix:** The timeline compares the copy with the row in the replaced table, and says that only the last voter is named. After a change of the primary key's columns it shows its notice of missing versions instead.
- **Cost:** One more row lookup per rewrite.
- **Test:** `TestTimelineMarksValuesThatRewriteConverted` in `test/console/timeline_test.go`, in Chromium.
