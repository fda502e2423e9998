# A party with several cut links to the log took over 30 s to commit again

- **Status:** fixed
- **Severity:** hang
- **Found by:** an independent model-run test, as a lead.
- **Symptom:** With five log nodes and a party's links to four of them cut, its next commit took 35.9 s.
- **Cause:** Each dial tried one intermediary, and a silent one took the whole handshake timeout.
- **Fix:** A dial tries all intermediaries at once and keeps the first connection. The same case takes 2.7 s.
- **Cost:** While a log node is down, each attempt costs a handshake with every other log node instead of one.
- **Test:** `TestOneDialFindsTheOnlyReachableIntermediary` in `internal/network/transport/tunnel_test.go`.
