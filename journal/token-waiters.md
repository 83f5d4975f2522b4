# Requests that wait for a token

Every commit woke every waiting request, which ran again. With a region down, thousands of sessions wait in vain, and they held all connections, so probes timed out.

A refusal now names its missing entry, and the waiters of each origin are ordered by sequence. A request wakes once for each origin that it lacks.
Waiters may number a quarter of the connection limit. One common limit was rejected on paper, because the sessions of a dead region would fill it.
So an origin gets half of what the others leave, and a thirty-second after a timeout without progress. Further requests get `behind_token` at once.
