# The rules work at any scrape interval up to one minute, which is Prometheus's default.
groups:
  # Each of these fires while the replica still accepts writes.
  - name: recallstore-capacity
    rules:
      # Replays and rebuilds hold the backlog at about 0.55 by design.
      - alert: RecallstoreIndexBacklogHigh
        expr: recallstore_index_backlog_ratio > 0.65
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: The index backlog is {{ $value | humanizePercentage }}. Writes are refused at 100%.
          runbook: docs/runbooks.md#an-index-backlog

      - alert: RecallstoreDiskFillingUp
        expr: predict_linear(recallstore_disk_free_bytes[6h], 24 * 3600) < recallstore_disk_reserved_bytes
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: At the rate of the last 6 hours, the disk is full within a day.
          runbook: docs/runbooks.md#a-full-disk

      # An erasure needs space for a copy of the index, which is up to half the size of the log.
      - alert: RecallstoreDiskSpaceLow
        expr: recallstore_disk_free_bytes < 4 * recallstore_disk_reserved_bytes + recallstore_log_bytes / 2
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Only {{ $value | humanize1024 }}B of disk space is free.
          runbook: docs/runbooks.md#a-full-disk

      - alert: RecallstoreOneReadyPeerLeft
        expr: |
          sum without (peer, peer_region) (recallstore_peer_ready) == 1
          and count without (peer, peer_region) (recallstore_peer_ready) > 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: One more failure leaves no peer for second copies, and writes are then refused.
          description: Bring back a second peer, and restart nothing meanwhile.

      - alert: RecallstoreCertificateExpiring
        expr: recallstore_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: { severity: warning }
        annotations:
          summary: A certificate expires within 21 days. Peers and clients then cannot connect.
          description: Replace the certificate files. The replica loads them without a restart.

      # Compaction and merges make the value oscillate, so the prediction needs a long range.
      - alert: RecallstoreIdsFillingMemory
        expr: |
          recallstore_id_memory_bytes > 0.75 * recallstore_id_memory_limit_bytes
          or (
            predict_linear(recallstore_id_memory_bytes[12h], 3 * 86400) > recallstore_id_memory_limit_bytes
            and recallstore_id_memory_bytes > 0.4 * recallstore_id_memory_limit_bytes
          )
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The stored ids and tombstones will soon fill their share of the RAM. New ids can then be refused.
          description: Raise the memory limit of the replica.
          runbook: docs/sizing.md#ram

      # A checkpoint waits for the periodic erasure, so its age can approach one retention.
      - alert: RecallstoreCheckpointsStalled
        expr: recallstore_clean_time_age_seconds > 1.5 * recallstore_tombstone_retention_seconds
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: The last checkpoint is {{ $value | humanizeDuration }} old, so no further tombstones expire.
          runbook: docs/runbooks.md#tombstones-that-do-not-expire

      - alert: RecallstoreExpiryStalled
        expr: recallstore_expiry_lag_seconds > 3600
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: A memory expired {{ $value | humanizeDuration }} ago, and is hidden but not deleted.
          description: Start or remove the unreachable member, or correct the slow clock.
          runbook: docs/guarantees.md#expiry

      - alert: RecallstoreMemoryAboveBudget
        # Unless memory_budget_mb is set, the cache may grow beyond its two thirds of the budget.
        expr: >-
          process_resident_memory_bytes
          - clamp_min(recallstore_cache_bytes - recallstore_memory_budget_bytes * 2 / 3, 0)
          > 1.5 * recallstore_memory_budget_bytes + 96 * 2 ^ 20
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Resident memory is {{ $value | humanize1024 }}B, far above memory_budget_mb.
          description: Lower memory_budget_mb, or add RAM.

  - name: recallstore-service
    rules:
      - alert: RecallstoreReplicaDown
        expr: up{job="recallstore"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: The replica does not answer scrapes.
          description: Read its log and start it again. Replace the disk only if that has failed.
          runbook: docs/runbooks.md#a-dead-disk

      - alert: RecallstoreReplicaNotReady
        expr: recallstore_ready == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The replica has been catching up for 5 minutes, and serves no requests.
          description: Read refusal_cause in its status, and check its links.

      # Clients avoid a replica that catches up, and RecallstoreReplicaNotReady covers it.
      # A longer window would page for a few seconds of failures. Where a minute has only one
      # sample, irate compares the last two. It would also do so after the replica has stopped.
      - alert: RecallstoreRequestsFailing
        expr: |
          (
            rate(recallstore_request_errors_total{outcome!="client_error", code!="catching_up"}[1m])
            or irate(recallstore_request_errors_total{outcome!="client_error", code!="catching_up"}[4m])
          )
          / ignoring (code, outcome) group_left
          sum without (operation, outcome) (
            rate(recallstore_requests_total[1m]) or irate(recallstore_requests_total[4m])
          ) > 0.01
          and recallstore_request_errors_total
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: Error {{ $labels.code }} ends {{ $value | humanizePercentage }} of the requests.
          description: Look up the code in docs/api.md#errors.

      - alert: RecallstoreRequestsSlow
        expr: |
          histogram_quantile(0.99, rate(
            recallstore_request_duration_seconds_bucket{operation=~"search|get|add|put|patch|delete"}[5m]
          )) > 0.5
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The 99th percentile of {{ $labels.operation }} latency exceeds 500 ms.
          description: Run `recallstore top`, and check the CPU, the disk latency and the index backlog.

  # Backlogs are compared with the recent growth of the log, so no threshold depends on the traffic.
  - name: recallstore-replication
    rules:
      - alert: RecallstorePeerUnreachable
        expr: recallstore_peer_reachable == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: The link to {{ $labels.peer }} is down.
          description: The console shows which links are down. Remove no replica that will return.
          runbook: docs/runbooks.md#a-lost-region

      - alert: RecallstoreReplicationLagging
        expr: recallstore_replication_lag_entries > clamp_min(delta(recallstore_applied_entries[4m]) / 4, 0)
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: The replica lacks {{ $value | humanize }} entries, more than it applies in a minute.
          description: Check its disk, its index backlog and its links.

      - alert: RecallstoreEntriesInOneRegion
        expr: recallstore_single_region_entries > clamp_min(delta(recallstore_applied_entries[4m]) / 4, 0)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Losing this region would lose up to {{ $value | humanize }} entries.
          description: Restore a link to another region, and wipe no disk in this one.
          runbook: docs/runbooks.md#a-lost-region

      - alert: RecallstoreClockOffset
        expr: abs(recallstore_clock_offset_seconds) > 0.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The host's clock is {{ $value | humanizeDuration }} from the cluster's median.
          description: Repair the time synchronization of the host.

  - name: recallstore-integrity
    rules:
      # The second term covers damage that is found between a start and the first scrape.
      - alert: RecallstoreDamageFound
        expr: |
          increase(recallstore_damage_found_total[1h]) > 0
          or (recallstore_damage_found_total > 0 and recallstore_uptime_seconds < 3600)
        labels: { severity: warning }
        annotations:
          summary: Stored data failed its checksum in the last hour. Check the disk.
          description: The repair is automatic. Replace the disk if this recurs.
          runbook: docs/runbooks.md#a-dead-disk

      - alert: RecallstoreEntriesLost
        expr: recallstore_lost_entries > 0
        labels: { severity: critical }
        annotations:
          summary: Writes are lost, because no member has an intact copy of them.
          runbook: docs/runbooks.md#lost-entries

      - alert: RecallstoreDamageNotRepaired
        expr: recallstore_damage_pending > 0
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: Damaged data has waited for repair for 10 minutes.
          description: Check the free space, and start any unreachable member, which may have the only intact copy.
          runbook: docs/runbooks.md#a-dead-disk

      - alert: RecallstoreRebuildStalled
        expr: recallstore_rebuild_remaining_bytes > 0 and changes(recallstore_rebuild_remaining_bytes[5m]) == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The index rebuild has stopped with {{ $value | humanize1024 }}B of the log left.
          runbook: docs/runbooks.md#a-full-disk

      - alert: RecallstoreReplicasDiffer
        expr: recallstore_cluster_audit_findings > 0
        labels: { severity: critical }
        annotations:
          summary: The replicas differ. `recallstore audit --cluster --latest` names the assistants.
          description: Follow docs/monitoring.md#cluster-audit.
