# Run with `promtool test rules`. In each test, only the instance "bad" may fire.
# Every alert has a test at Prometheus's default scrape interval of one minute. Rules are evaluated
# more often, because a real evaluation does not coincide with a scrape.
rule_files:
  - alerts.yml
evaluation_interval: 5s

tests:
  - name: a rising backlog fires before writes slow down, and a replay or a spike does not
    interval: 5s
    input_series:
      - { series: 'recallstore_index_backlog_ratio{instance="bad"}', values: "0.5+0.01x50" }
      - { series: 'recallstore_index_backlog_ratio{instance="replay"}', values: "0.56x50" }
      - { series: 'recallstore_index_backlog_ratio{instance="spike"}', values: "0.2x17 0.8 0.8 0.2x30" }
    alert_rule_test:
      - alertname: RecallstoreIndexBacklogHigh
        eval_time: 95s
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning }
            exp_annotations:
              summary: The index backlog is 69%. Writes are refused at 100%.
              runbook: docs/runbooks.md#an-index-backlog

  - name: a lasting backlog fires at the default scrape interval
    interval: 1m
    input_series:
      - { series: 'recallstore_index_backlog_ratio{instance="bad"}', values: "0.5 0.66 0.69" }
    alert_rule_test:
      - alertname: RecallstoreIndexBacklogHigh
        eval_time: 2m
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning }
            exp_annotations:
              summary: The index backlog is 69%. Writes are refused at 100%.
              runbook: docs/runbooks.md#an-index-backlog

  - name: a disk that is full after 20 hours fires in the first hour
    interval: 1m
    input_series:
      - { series: 'recallstore_disk_free_bytes{instance="bad"}', values: "12010-10x60" }
      - { series: 'recallstore_disk_reserved_bytes{instance="bad"}', values: "10x60" }
      - { series: 'recallstore_disk_free_bytes{instance="slow"}', values: "12010-1x60" }
      - { series: 'recallstore_disk_reserved_bytes{instance="slow"}', values: "10x60" }
    alert_rule_test:
      - alertname: RecallstoreDiskFillingUp
        eval_time: 1h
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning }
            exp_annotations:
              summary: At the rate of the last 6 hours, the disk is full within a day.
              runbook: docs/runbooks.md#a-full-disk

  - name: low space fires far above the reserve
    interval: 1m
    input_series:
      - { series: 'recallstore_disk_free_bytes{instance="bad"}', values: "20480x5" }
      - { series: 'recallstore_disk_reserved_bytes{instance="bad"}', values: "1024x5" }
      - { series: 'recallstore_log_bytes{instance="bad"}', values: "102400x5" }
      - { series: 'recallstore_disk_free_bytes{instance="good"}', values: "61440x5" }
      - { series: 'recallstore_disk_reserved_bytes{instance="good"}', values: "1024x5" }
      - { series: 'recallstore_log_bytes{instance="good"}', values: "102400x5" }
    alert_rule_test:
      - alertname: RecallstoreDiskSpaceLow
        eval_time: 2m
        exp_alerts:
          - exp_labels: { instance: bad, severity: critical }
            exp_annotations:
              summary: Only 20kiB of disk space is free.
              runbook: docs/runbooks.md#a-full-disk

  - name: one ready peer fires, unless the cluster is a pair
    interval: 1m
    input_series:
      - { series: 'recallstore_peer_ready{instance="bad", peer="a"}', values: "1x5" }
      - { series: 'recallstore_peer_ready{instance="bad", peer="b"}', values: "0x5" }
      - { series: 'recallstore_peer_ready{instance="good", peer="a"}', values: "1x5" }
      - { series: 'recallstore_peer_ready{instance="good", peer="b"}', values: "1x5" }
      - { series: 'recallstore_peer_ready{instance="pair", peer="a"}', values: "1x5" }
    alert_rule_test:
      - alertname: RecallstoreOneReadyPeerLeft
        eval_time: 3m
        exp_alerts:
          - exp_labels: { instance: bad, severity: critical }
            exp_annotations:
              summary: One more failure leaves no peer for second copies, and writes are then refused.
              description: Bring back a second peer, and restart nothing meanwhile.

  - name: a certificate fires with 20 days left, and not with 22
    interval: 1m
    input_series:
      - { series: 'recallstore_certificate_expiry_timestamp_seconds{instance="bad"}', values: "1728000x2" }
      - { series: 'recallstore_certificate_expiry_timestamp_seconds{instance="good"}', values: "1900800x2" }
    alert_rule_test:
      - alertname: RecallstoreCertificateExpiring
        eval_time: 1m
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning }
            exp_annotations:
              summary: A certificate expires within 21 days. Peers and clients then cannot connect.
              description: Replace the certificate files. The replica loads them without a restart.

  - name: stalled checkpoints fire after one and a half retentions
    interval: 1m
    input_series:
      - { series: 'recallstore_clean_time_age_seconds{instance="stalled"}', values: "950400x120" }
      - { series: 'recallstore_clean_time_age_seconds{instance="normal"}', values: "604800x120" }
      - { series: 'recallstore_tombstone_retention_seconds{instance="stalled"}', values: "604800x120" }
      - { series: 'recallstore_tombstone_retention_seconds{instance="normal"}', values: "604800x120" }
    alert_rule_test:
      - alertname: RecallstoreCheckpointsStalled
        eval_time: 2h
        exp_alerts:
          - exp_labels: { instance: stalled, severity: warning }
            exp_annotations:
              summary: The last checkpoint is 11d 0h 0m 0s old, so no further tombstones expire.
              runbook: docs/runbooks.md#tombstones-that-do-not-expire

  - name: a stalled expiry fires after an hour, and a usual lag does not
    interval: 1m
    input_series:
      - { series: 'recallstore_expiry_lag_seconds{instance="stalled"}', values: "0+60x120" }
      - { series: 'recallstore_expiry_lag_seconds{instance="normal"}', values: "2x120" }
    alert_rule_test:
      - alertname: RecallstoreExpiryStalled
        eval_time: 2h
        exp_alerts:
          - exp_labels: { instance: stalled, severity: warning }
            exp_annotations:
              summary: A memory expired 2h 0m 0s ago, and is hidden but not deleted.
              description: Start or remove the unreachable member, or correct the slow clock.
              runbook: docs/guarantees.md#expiry

  - name: id memory fires near its limit or three days before it, and not for a steady or a new store
    interval: 1m
    input_series:
      - { series: 'recallstore_id_memory_bytes{instance="full"}', values: "80000x720" }
      - { series: 'recallstore_id_memory_bytes{instance="growing"}', values: "40000+15x720" }
      - { series: 'recallstore_id_memory_bytes{instance="steady"}', values: "60000x720" }
      - { series: 'recallstore_id_memory_bytes{instance="new"}', values: "0+40x720" }
      - { series: 'recallstore_id_memory_limit_bytes{instance="full"}', values: "100000x720" }
      - { series: 'recallstore_id_memory_limit_bytes{instance="growing"}', values: "100000x720" }
      - { series: 'recallstore_id_memory_limit_bytes{instance="steady"}', values: "100000x720" }
      - { series: 'recallstore_id_memory_limit_bytes{instance="new"}', values: "100000x720" }
    alert_rule_test:
      - alertname: RecallstoreIdsFillingMemory
        eval_time: 12h
        exp_alerts:
          - exp_labels: { instance: full, severity: warning }
            exp_annotations: &ids_filling_memory
              summary: The stored ids and tombstones will soon fill their share of the RAM. New ids can then be refused.
              description: Raise the memory limit of the replica.
              runbook: docs/sizing.md#ram
          - exp_labels: { instance: growing, severity: warning }
            exp_annotations: *ids_filling_memory

  - name: memory fires at twice the budget, and not for the fixed part of a small replica or for a default cache
    interval: 1m
    input_series:
      - { series: 'process_resident_memory_bytes{instance="bad"}', values: "2147483648x6" }
      - { series: 'recallstore_memory_budget_bytes{instance="bad"}', values: "1073741824x6" }
      - { series: 'process_resident_memory_bytes{instance="small"}', values: "100000000x6" }
      - { series: 'recallstore_memory_budget_bytes{instance="small"}', values: "16777216x6" }
      - { series: 'recallstore_cache_bytes{instance="bad"}', values: "700000000x6" }
      - { series: 'recallstore_cache_bytes{instance="small"}', values: "0x6" }
      - { series: 'process_resident_memory_bytes{instance="default"}', values: "1850000000x6" }
      - { series: 'recallstore_memory_budget_bytes{instance="default"}', values: "1023410176x6" }
      - { series: 'recallstore_cache_bytes{instance="default"}', values: "1500000000x6" }
    alert_rule_test:
      - alertname: RecallstoreMemoryAboveBudget
        eval_time: 6m
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning }
            exp_annotations:
              summary: Resident memory is 2GiB, far above memory_budget_mb.
              description: Lower memory_budget_mb, or add RAM.

  - name: an outage fires, and a restart does not
    interval: 1m
    input_series:
      - { series: 'up{instance="bad", job="recallstore"}', values: "0x12" }
      - { series: 'up{instance="restart", job="recallstore"}', values: "1x5 0 1" }
      - { series: 'recallstore_ready{instance="bad"}', values: "0x12" }
      - { series: 'recallstore_ready{instance="restart"}', values: "1x5 0 1" }
      - { series: 'recallstore_peer_reachable{instance="bad", peer="a"}', values: "0x12" }
      - { series: 'recallstore_peer_reachable{instance="restart", peer="a"}', values: "1x5 0 1" }
    alert_rule_test:
      - alertname: RecallstoreReplicaDown
        eval_time: 6m
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning, job: recallstore }
            exp_annotations:
              summary: The replica does not answer scrapes.
              description: Read its log and start it again. Replace the disk only if that has failed.
              runbook: docs/runbooks.md#a-dead-disk
      - alertname: RecallstoreReplicaNotReady
        eval_time: 6m
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning }
            exp_annotations:
              summary: The replica has been catching up for 5 minutes, and serves no requests.
              description: Read refusal_cause in its status, and check its links.
      - alertname: RecallstorePeerUnreachable
        eval_time: 6m
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning, peer: a }
            exp_annotations:
              summary: The link to a is down.
              description: The console shows which links are down. Remove no replica that will return.
              runbook: docs/runbooks.md#a-lost-region

  - name: frequent refusals fire by code, and rare ones, a burst or client errors do not
    interval: 1m
    input_series:
      - { series: 'recallstore_requests_total{instance="bad", operation="add", outcome="ok"}', values: "0+600x20" }
      - { series: 'recallstore_requests_total{instance="bad", operation="get", outcome="ok"}', values: "0+400x20" }
      - { series: 'recallstore_request_errors_total{instance="bad", code="no_peer", outcome="refused"}', values: "0+50x20" }
      - { series: 'recallstore_request_errors_total{instance="bad", code="stalled", outcome="refused"}', values: "0+1x20" }
      - { series: 'recallstore_request_errors_total{instance="bad", code="catching_up", outcome="refused"}', values: "0+100x20" }
      - { series: 'recallstore_request_errors_total{instance="bad", code="unauthorized", outcome="client_error"}', values: "0+200x20" }
      - { series: 'recallstore_request_errors_total{instance="bad", code="overloaded", outcome="refused"}', values: "0 100x20" }
    alert_rule_test:
      - alertname: RecallstoreRequestsFailing
        eval_time: 4m
        exp_alerts:
          - exp_labels: { instance: bad, severity: critical, code: no_peer, outcome: refused }
            exp_annotations:
              summary: Error no_peer ends 5% of the requests.
              description: Look up the code in docs/api.md#errors.

  - name: at a short scrape interval, intermittent refusals fire, and a burst does not
    interval: 15s
    input_series:
      - { series: 'recallstore_requests_total{instance="bad", operation="add", outcome="ok"}', values: "0+1000x16" }
      - { series: 'recallstore_request_errors_total{instance="bad", code="no_peer", outcome="refused"}', values: "0x1 100x1 200x1 300x1 400x1 500x1 600+50x4" }
      - { series: 'recallstore_request_errors_total{instance="bad", code="overloaded", outcome="refused"}', values: "0x4 1000x11" }
    alert_rule_test:
      - alertname: RecallstoreRequestsFailing
        eval_time: 4m
        exp_alerts:
          - exp_labels: { instance: bad, severity: critical, code: no_peer, outcome: refused }
            exp_annotations:
              summary: Error no_peer ends 5% of the requests.
              description: Look up the code in docs/api.md#errors.

  - name: slow searches fire, and slow scans or fast gets do not
    interval: 1m
    input_series:
      - { series: 'recallstore_request_duration_seconds_bucket{instance="bad", operation="search", le="0.5"}', values: "0+90x15" }
      - { series: 'recallstore_request_duration_seconds_bucket{instance="bad", operation="search", le="1.0"}', values: "0+100x15" }
      - { series: 'recallstore_request_duration_seconds_bucket{instance="bad", operation="search", le="+Inf"}', values: "0+100x15" }
      - { series: 'recallstore_request_duration_seconds_bucket{instance="bad", operation="scan", le="0.5"}', values: "0+90x15" }
      - { series: 'recallstore_request_duration_seconds_bucket{instance="bad", operation="scan", le="1.0"}', values: "0+100x15" }
      - { series: 'recallstore_request_duration_seconds_bucket{instance="bad", operation="scan", le="+Inf"}', values: "0+100x15" }
      - { series: 'recallstore_request_duration_seconds_bucket{instance="bad", operation="get", le="0.5"}', values: "0+100x15" }
      - { series: 'recallstore_request_duration_seconds_bucket{instance="bad", operation="get", le="1.0"}', values: "0+100x15" }
      - { series: 'recallstore_request_duration_seconds_bucket{instance="bad", operation="get", le="+Inf"}', values: "0+100x15" }
    alert_rule_test:
      - alertname: RecallstoreRequestsSlow
        eval_time: 12m
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning, operation: search }
            exp_annotations:
              summary: The 99th percentile of search latency exceeds 500 ms.
              description: Run `recallstore top`, and check the CPU, the disk latency and the index backlog.

  - name: a small stuck backlog fires, and a large one that is in flight does not
    interval: 1m
    input_series:
      - { series: 'recallstore_applied_entries{instance="bad"}', values: "5000x12" }
      - { series: 'recallstore_replication_lag_entries{instance="bad"}', values: "7x12" }
      - { series: 'recallstore_single_region_entries{instance="bad"}', values: "3x12" }
      - { series: 'recallstore_applied_entries{instance="busy"}', values: "0+1500000x12" }
      - { series: 'recallstore_replication_lag_entries{instance="busy"}', values: "5000x12" }
      - { series: 'recallstore_single_region_entries{instance="busy"}', values: "2500x12" }
      - { series: 'recallstore_applied_entries{instance="idle"}', values: "5000x12" }
      - { series: 'recallstore_replication_lag_entries{instance="idle"}', values: "0x12" }
      - { series: 'recallstore_single_region_entries{instance="idle"}', values: "0x12" }
    alert_rule_test:
      - alertname: RecallstoreReplicationLagging
        eval_time: 2m
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning }
            exp_annotations:
              summary: The replica lacks 7 entries, more than it applies in a minute.
              description: Check its disk, its index backlog and its links.
      - alertname: RecallstoreEntriesInOneRegion
        eval_time: 2m
        exp_alerts:
          - exp_labels: { instance: bad, severity: critical }
            exp_annotations:
              summary: Losing this region would lose up to 3 entries.
              description: Restore a link to another region, and wipe no disk in this one.
              runbook: docs/runbooks.md#a-lost-region

  - name: a cut-off region that takes writes fires within 3 minutes
    interval: 1m
    input_series:
      - { series: 'recallstore_applied_entries{instance="bad"}', values: "5000+4000x12" }
      - { series: 'recallstore_single_region_entries{instance="bad"}', values: "0x5 4000+4000x6" }
    alert_rule_test:
      - alertname: RecallstoreEntriesInOneRegion
        eval_time: 8m
        exp_alerts:
          - exp_labels: { instance: bad, severity: critical }
            exp_annotations:
              summary: Losing this region would lose up to 12k entries.
              description: Restore a link to another region, and wipe no disk in this one.
              runbook: docs/runbooks.md#a-lost-region

  - name: a clock that stays behind or ahead fires, and a corrected or slightly wrong one does not
    interval: 1m
    input_series:
      - { series: 'recallstore_clock_offset_seconds{instance="bad"}', values: "-2x6 86400" }
      - { series: 'recallstore_clock_offset_seconds{instance="corrected"}', values: "0x3 30x2 0" }
      - { series: 'recallstore_clock_offset_seconds{instance="good"}', values: "0.08x7" }
    alert_rule_test:
      - alertname: RecallstoreClockOffset
        eval_time: 6m
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning }
            exp_annotations:
              summary: The host's clock is 2s from the cluster's median.
              description: Repair the time synchronization of the host.
      - alertname: RecallstoreClockOffset
        eval_time: 7m
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning }
            exp_annotations:
              summary: The host's clock is 1d 0h 0m 0s from the cluster's median.
              description: Repair the time synchronization of the host.

  - name: new or unrepaired damage fires, and old or repaired damage does not
    interval: 1m
    input_series:
      - { series: 'recallstore_damage_found_total{instance="bad"}', values: "0 1x12" }
      - { series: 'recallstore_damage_pending{instance="bad"}', values: "0 1x12" }
      - { series: 'recallstore_damage_found_total{instance="old"}', values: "1x12" }
      - { series: 'recallstore_uptime_seconds{instance="old"}', values: "90000+60x12" }
      - { series: 'recallstore_damage_pending{instance="repaired"}', values: "0 1 0x12" }
    alert_rule_test:
      - alertname: RecallstoreDamageFound
        eval_time: 12m
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning }
            exp_annotations:
              summary: Stored data failed its checksum in the last hour. Check the disk.
              description: The repair is automatic. Replace the disk if this recurs.
              runbook: docs/runbooks.md#a-dead-disk
      - alertname: RecallstoreDamageNotRepaired
        eval_time: 12m
        exp_alerts:
          - exp_labels: { instance: bad, severity: critical }
            exp_annotations:
              summary: Damaged data has waited for repair for 10 minutes.
              description: Check the free space, and start any unreachable member, which may have the only intact copy.
              runbook: docs/runbooks.md#a-dead-disk

  - name: lost entries fire until they are accepted
    interval: 1m
    input_series:
      - { series: 'recallstore_lost_entries{instance="bad"}', values: "0 2x120 0" }
    alert_rule_test:
      - alertname: RecallstoreEntriesLost
        eval_time: 120m
        exp_alerts:
          - exp_labels: { instance: bad, severity: critical }
            exp_annotations:
              summary: Writes are lost, because no member has an intact copy of them.
              runbook: docs/runbooks.md#lost-entries
      - { alertname: RecallstoreEntriesLost, eval_time: 122m }

  - name: damage before the first scrape fires
    interval: 1m
    input_series:
      - { series: 'recallstore_damage_found_total{instance="bad"}', values: "1x2" }
      - { series: 'recallstore_uptime_seconds{instance="bad"}', values: "5+60x2" }
    alert_rule_test:
      - alertname: RecallstoreDamageFound
        eval_time: 1m
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning }
            exp_annotations:
              summary: Stored data failed its checksum in the last hour. Check the disk.
              description: The repair is automatic. Replace the disk if this recurs.
              runbook: docs/runbooks.md#a-dead-disk

  - name: a stalled rebuild fires, and a slow one does not
    interval: 1m
    input_series:
      - { series: 'recallstore_rebuild_remaining_bytes{instance="bad"}', values: "1048576x20" }
      - { series: 'recallstore_rebuild_remaining_bytes{instance="slow"}', values: "1048576-1x20" }
      - { series: 'recallstore_rebuild_remaining_bytes{instance="idle"}', values: "0x20" }
    alert_rule_test:
      - alertname: RecallstoreRebuildStalled
        eval_time: 16m
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning }
            exp_annotations:
              summary: The index rebuild has stopped with 1MiB of the log left.
              runbook: docs/runbooks.md#a-full-disk

  - name: a finding of the cluster audit fires at once
    interval: 1m
    input_series:
      - { series: 'recallstore_cluster_audit_findings{instance="bad"}', values: "0 2" }
      - { series: 'recallstore_cluster_audit_findings{instance="good"}', values: "0 0" }
    alert_rule_test:
      - alertname: RecallstoreReplicasDiffer
        eval_time: 1m
        exp_alerts:
          - exp_labels: { instance: bad, severity: critical }
            exp_annotations:
              summary: The replicas differ. `recallstore audit --cluster --latest` names the assistants.
              description: Follow docs/monitoring.md#cluster-audit.
