# The console kept showing erased text as current

- **Found by:** An independent tester, which is a model, in a browser on release 0.4.0.
- **Symptom:** An open trace kept its text under "Current" after an update, a delete or an erase, and after `compact --wait`. So did the list of memories.
- **Cause:** Only the cluster overview was polled. The earlier fix cleared a panel at the next query, which an operator who only watches never makes.
- **Fix:** Each panel repeats its query every 2 s (`panel.js`). A failure replaces the content, and so does a repeat that takes 3 s longer than the previous one. A hidden view holds no content and sends nothing. Appending pages is gone: "Load more" raises the number of pages that each repeat loads.
- **Rejected:** Refreshing only when the entry count of the overview changes. It changes all the time in a cluster with traffic, and a key's loss of access does not change it.
- **Cost:** An open view sends four requests every 2 s, and one more for each further page. The interval starts when a response has arrived, so slow queries do not pile up.
- **Also fixed:** The banner was the same with one replica down and with one left, which it called ready. It now names the replicas that accept writes, and blames the serving replica if that reaches nobody, as after its own pause.
- **Test:** `test_open_views_follow_an_update_and_a_delete` and the three tests after it, in `tools/console/tests/test_misleading_views.py`.
