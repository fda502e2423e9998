# The Go client confirmed an absent write whose key was a transaction's hash

- **Status:** fixed
- **Severity:** lost write
- **Found by:** an independent model-run test of clients and connectors.
- **Symptom:** A feed consumer used an event's `transaction_hash` as its idempotency key. If its transaction failed, `RunTransactionWithKey` returned success and the event's receipt.
- **Cause:** `LEDGER_OUTCOME` takes a key or a hash, and the client accepted any receipt as its own. Indexing the hashes of [all parties](committed-hash-not-committed-at-other-party.md) widened this from the party's own transactions to all.
- **Fix:** `LEDGER_OUTCOME` never takes the session's `idempotency_key` for a hash. The client sets it for its lookups, also in the new `ResolveKey`, and rejects a receipt whose hash is the key. Without that `SET` the one argument is ambiguous, and the function answers for the hash. Refusing such keys was rejected: it needs a search of all history, pruned included, for every key of 64 hexadecimal digits.
- **Cost:** One more round trip per lookup. A failed call with a key of 64 hexadecimal digits no longer waits 10 s.
- **Test:** `TestKeyThatIsATransactionHashIsNotTakenForThatTransaction` in `test/clients/hash_key_test.go`.
