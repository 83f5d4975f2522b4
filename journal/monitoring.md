# Metrics on the request path, and one URL for the whole cluster

## Counting requests

A search should cost 35 µs in all. A labelled metric family hashes its labels and takes a shared lock for each request, so the Prometheus
library only encodes the scrape. Each thread has arrays that the operation and the outcome index, and a scrape sums them.

A generated header value normally costs an allocation. Request ids are instead slices of a per-thread block of 4,096.

A loop of 1,024,000 observations (id, two clock reads, counters and the header insert) made 1,055 allocations, about four for each block. The best block
took 675 ns per request in a debug build at optimization level 1. The cost in a release build, and that of the extra header on the wire, were not measured.

## Reaching the other members from the console

Only the last option was built.

| Option | Verdict |
|---|---|
| The browser asks every member | It needs CORS, a wider security policy, a route to each member, and trust in each certificate. |
| The replica forwards the request to the members' client URLs | It sends the caller's key onward, and replicas need not reach each other's client ports. |
| Reports in heartbeats | Traffic grows with the cube of the member count, even while no console is open. |
| **Requests on the peer links** | They are authenticated, and cost nothing when idle. The far side of a partition is invisible, and the console says so. |

The first screenshot of a partition showed "Entries in one region: 0", while the cut-off region was taking writes that only it held.
The figure is now marked as a lower bound whenever a region does not report.

## Alert thresholds

Fixed limits on lag fit no cluster: 5,000 entries are normal at peak traffic, and 3 stuck entries are a fault on an idle one.
The rules compare a backlog with the entries applied in the last minute, which approximates its age without any timestamp in the protocol.

## Scrape intervals

Three rules used `rate` or `delta` over one minute, which needs two samples. The bundled configuration scrapes every 5 s and their tests every 15 s,
so nothing showed that they are silent at Prometheus's default of one minute. The tests now use that interval. They evaluate every 5 s, because an
evaluation that coincides with a scrape finds a sample at each end of the window, and hides the fault. The released rules fail four of them.

| Rule | Change | Reason |
|---|---|---|
| The two backlog rules | `delta[4m] / 4` | The window only estimates the traffic, so its length hardly matters. |
| Failing requests | `rate[1m] or irate[4m]` | Over 4 minutes, a 3 s outage exceeds 1% for longer than the rule's `for`, and would page. `irate` alone resets the `for` at each short interval without a failure. |
