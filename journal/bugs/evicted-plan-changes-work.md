# A party could split the digests with a rule's subquery

- **Status:** fixed, before any release had it
- **Severity:** wrong answer
- **Found by:** an independent model-run test, which looked for caches that the work of [rules across rows](../rules-across-rows.md) depends on.
- **Symptom:** A handmade body of more than 16 rows listed one table several times, between tables with large checks. A node that had restarted charged other work for it than one that had not, so their result roots differed.
- **Cause:** A transaction computes a subquery once per key, and identified the subquery by the address of its plan. Plans are in the cache of decoded checks, which empties when it is full. That time depends on
  the node's history. After it, the rebuilt plan found no earlier result, and the subquery ran and was charged again.
- **Fix:** A result is identified by the schema, the kind of check and the subquery's position in it.
- **Test:** `TestCheckCacheEvictionAffectsNoResult` in `internal/replay/rules_reads_test.go`.
