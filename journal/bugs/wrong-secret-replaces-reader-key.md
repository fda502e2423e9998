# A wrong party secret replaced the party's reader key

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of confidential columns.
- **Symptom:** If all of a party's replica nodes started with a wrong secret, the values that were then written for it stayed unreadable after the right one was restored. With a retired secret, its holder could read them.
- **Cause:** The nodes published a key under any secret that they agreed on.
- **Fix:** Only a secret that `key rotate-secret` created, and that has had no key, replaces one.
- **Cost:** A party that has lost its secret, or whose key a quorum has imposed, must run that command.
- **Test:** `TestWrongSecretReplacesNoReaderKey` in `test/membership/confidential_test.go`.
