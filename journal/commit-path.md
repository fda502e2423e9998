# The commit path at forty parties

## The question for more machines

On 165 VMs, the log and the relay took 31 ms beyond the round trip ([consortium-scale](consortium-scale.md)). If one 32-core VM with
the same fan-in and fan-out does not show them, which stage has them? The smallest cluster that can say has five log nodes in three sites,
one real party, and four VMs that emulate the other 39.
