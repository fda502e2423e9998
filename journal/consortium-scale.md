# Forty parties

## One 32-core VM

The first attempt, 165 processes with the default 32 scheduler threads each and 20,000 rows loaded at full speed, failed while
loading: nodes fell more than 2 s behind and a commit ended with an unknown outcome. Most CPU time was in the kernel. With
`GOMAXPROCS=2` and 2,000 loaded rows the network is ready in 2.2 s and passes every check with 10,000 connections, but 160
replaying nodes fill the machine at about 1,000 tx/s.

## The question for more machines

Do the log leader's fan-out (40 streams of about 195 bytes per transaction, 3.1 Gbit/s at 50,000 tx/s), the submission budget and
the 100 ms p99 hold for 40 parties at a 30 ms round trip? And does a real power loss, which drops unsynced writes, lose nothing?

The smallest cluster that answers it has the real log and the real number of streams and submitting parties, but not their siblings:
5 log nodes, 40 parties with one replica node and one verifier (the busiest party has three replica nodes), and load generators.
