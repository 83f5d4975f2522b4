# Pages of a LangGraph search omitted items with equal scores

**Found by** an independent tester, which is a model, on release 0.3.0.

**Symptom.** Of 20 items with two indexed fields and one score, about half were on none of four pages, and others were on several.

**Cause.** The store selected `offset + limit` items in the replica's order, in which a second vector has a random id, and then sorted ties by key. So each page sliced another order.

**Fix.** Ties sort by the assistant and id of the best vector, as in the replica. A first attempt, a stable sort by score, failed the test, because the items are fetched in the order of their keys. Selecting by key instead would have to fetch every tied item for each page.

**Cost.** Tied items are not in the order of their keys, unless their first vectors match best.

**Test.** `tools/regressions/adapters/test_langgraph_pages.py`.
