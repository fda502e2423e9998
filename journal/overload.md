# Priorities and shedding on a replica node

## Problem

At 2eb96b3 nothing on a node had priority. Three times the capacity gave latencies of 10 s and no error 1637, 64 reports made a node stale, and
9,500 TLS handshakes delayed commits by seconds. [Overload](../docs/internals/overload.md) has the rules that replaced this.
