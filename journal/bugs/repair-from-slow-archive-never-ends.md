# A repair from a peer with a slow archive never ended

- **Status:** fixed
- **Severity:** hang
- **Found by:** an independent model-run test of earlier tests' open leads.
- **Symptom:** With 100 ms per S3 request at the verifier, a replica node retried the repair of a sparse segment forever.
- **Cause:** Every peer had to deliver 256 KiB per 5 s. A sparse segment takes many archive reads for few bytes, and each attempt started over with the same timeout.
- **Fix:** The sender emits keep-alives, and the minimum rate applies only to other parties, which could otherwise stall a transfer. For those, each attempt of a repair gets a grace period of twice the previous attempt's duration, up to 10 minutes per request. Silence still ends a request after 5 s. Joins and state transfers from the party's own nodes gain the same.
- **Cost:** A slow node of the own party is no longer skipped for a faster peer. A sender of an earlier release emits no keep-alives.
- **Test:** `TestRepairWaitsForAPeerWithSlowStorage` in `internal/party/statesync/peer_test.go`. The original reproduction passes.
