# Slow name servers

**Problem.** With the first of two name servers silent, each lookup takes 5 s. A replica's dial timeout of 3 s included the lookup, so a restarted
replica never rejoined, and `tessera status` reported every replica as unreachable.

| Option | Result |
|---|---|
| A longer dial timeout | Replicas rejoin after 5 s. Commands still take 5 s more, and those with timeouts of 1 to 3 s still fail. With search domains each suffix costs 5 s. |
| Only a cache of addresses | It does not help a new process, which is the case that failed. |
| Parse `resolv.conf` and query each server | It duplicates the resolver's handling of search domains and options. |
| Hedge with Go's resolver, and keep the last addresses (chosen) | After 200 ms a second resolver runs, whose `Dial` fails for the first address that it sees. It therefore moves to the second server at once. |

The first three were rejected by reasoning. A lookup outlasts its caller, so even one slow name server costs only the first attempt. Only the system's resolver can say that a name
does not exist; the hedges count only if they find an address. An outdated address is harmless, because TLS authenticates each replica by its key.

**Limit.** A new process cannot connect while all name servers are down.
