# Prometheus alert rules. They assume a scrape job named "tessera", with an interval of at most one minute.
groups:
  - name: tessera
    rules:
      - alert: TesseraProcessDown
        expr: up{job="tessera"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: TesseraReplicaNotReady
        expr: tessera_ready == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Replica {{ $labels.ledger }}/{{ $labels.replica }} is not ready; its /ready endpoint gives the cause."
      - alert: TesseraLedgerWithoutQuorum
        # The second operand keeps the alert firing when no replica answers.
        expr: sum by (ledger) (tessera_ready or 0 * last_over_time(tessera_ready[1d])) < 3
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Ledger {{ $labels.ledger }} has fewer than three ready replicas and settles nothing."
      - alert: TesseraFrequentViewChanges
        expr: delta(tessera_view[10m]) > 10
        labels: { severity: warning }
        annotations:
          summary: "Ledger {{ $labels.ledger }} keeps replacing its leader; check disks, clocks and the network."
      - alert: TesseraChannelStalled
        expr: min by (ledger, peer) (tessera_channel_stalled_seconds) > 60
        labels: { severity: warning }
        annotations:
          summary: "Ledger {{ $labels.peer }} does not acknowledge ledger {{ $labels.ledger }}; 'tessera status' lists the stuck orders."
      - alert: TesseraOverloaded
        expr: rate(tessera_replica_events_total{kind="entries_overloaded"}[4m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Replica {{ $labels.ledger }}/{{ $labels.replica }} refuses requests because of overload."
      - alert: TesseraDiskFilling
        expr: predict_linear(tessera_disk_free_bytes[1h], 24 * 3600) < 0 or tessera_disk_free_bytes < 2^32
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The disk of replica {{ $labels.ledger }}/{{ $labels.replica }} has under 4 GiB free, or will fill within a day."
      - alert: TesseraArchiveDiskFilling
        expr: predict_linear(tessera_archive_free_bytes[1h], 24 * 3600) < 0 or tessera_archive_free_bytes < 2^32
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The archive volume of replica {{ $labels.ledger }}/{{ $labels.replica }} has under 4 GiB free, or will fill within a day."
      - alert: TesseraStorageShedding
        expr: tessera_storage_shedding == 1
        labels: { severity: critical }
        annotations:
          summary: "Replica {{ $labels.ledger }}/{{ $labels.replica }} admits no new orders for lack of storage; see 'tessera status'."
      - alert: TesseraMemoryShortage
        expr: tessera_memory_shortage == 1
        labels: { severity: critical }
        annotations:
          summary: "Replica {{ $labels.ledger }}/{{ $labels.replica }} has no memory for more receipts; see 'tessera status'."
      - alert: TesseraCopyingHistory
        expr: tessera_copying_history == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Replica {{ $labels.ledger }}/{{ $labels.replica }} is still copying history from its peers; replace none of their disks."
      - alert: TesseraBucketBacklog
        expr: min_over_time(tessera_bucket_backlog_bytes[15m]) > 0 or min_over_time(tessera_bucket_unindexed_blocks[15m]) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Replica {{ $labels.ledger }}/{{ $labels.replica }} is behind with its uploads to object storage, and cannot free its disk."
      - alert: TesseraBucketUnavailable
        expr: tessera_bucket_unavailable == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Replica {{ $labels.ledger }}/{{ $labels.replica }} cannot use its object storage, and answers no old query."
      - alert: TesseraBucketDamaged
        expr: max_over_time(tessera_bucket_damaged_blocks[15m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "Objects of replica {{ $labels.ledger }}/{{ $labels.replica }} are lost or damaged; find out why before the other buckets lose theirs."
      - alert: TesseraStepsParked
        expr: min_over_time(tessera_records{kind="parked_steps"}[10m]) > 1000
        labels: { severity: warning }
        annotations:
          summary: "Issuer {{ $labels.ledger }} holds many statements that it cannot apply."
      - alert: TesseraNewFaultyLedger
        expr: delta(tessera_faulty_ledgers[1d]) > 0
        labels: { severity: critical }
        annotations:
          summary: "Ledger {{ $labels.ledger }} has learned of a faulty ledger; run 'tessera evidence list'."
      - alert: TesseraAuditorBehind
        expr: tessera_auditor_lag_seconds > 30
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The auditor is behind on ledger {{ $labels.ledger }}."
      - alert: TesseraAuditorAlarm
        expr: increase(tessera_auditor_alarms_total[1d]) > 0
        labels: { severity: critical }
        annotations:
          summary: "The auditor found a receipt that is live twice; its log names the receipt."
      - alert: TesseraVersionGap
        expr: increase(tessera_auditor_challenges_total[1d]) > 0 or increase(tessera_auditor_pruned_gaps_total[1d]) > 0
        labels: { severity: critical }
        annotations:
          summary: "A ledger exported two versions of a receipt and showed no arrival between them; the auditor's log names both."
      - alert: TesseraCertificateExpiring
        expr: tessera_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The client certificate of {{ $labels.instance }} expires within 30 days; install a renewed one in its profile."
      - alert: TesseraClientCertificateExpiring
        expr: min by (role, client_key) (tessera_client_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of the connected {{ $labels.role }} with key {{ $labels.client_key }} expires within 30 days."
      - alert: TesseraMixedBinaryVersions
        expr: count by (ledger) (count by (ledger, version) (tessera_build_info{ledger!=""})) > 1
        for: 1d
        labels: { severity: warning }
        annotations:
          summary: "The replicas of ledger {{ $labels.ledger }} have run different binaries for a day; finish the upgrade."
      - alert: TesseraRulesVersionBehind
        expr: max by (ledger) (tessera_rules_version) < max by (ledger) (tessera_supported_rules_version) and max by (ledger) (tessera_height) > 0
        for: 1d
        labels: { severity: warning }
        annotations:
          summary: "Ledger {{ $labels.ledger }} executes older rules than its newest binary supports; 'tessera status' lists the versions."
      - alert: TesseraSavesUnconfirmedReceipts
        expr: max by (ledger) (tessera_require_confirmed) == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Ledger {{ $labels.ledger }} can save a second copy of a receipt; run 'tessera policy set --ledger {{ $labels.ledger }} --require-confirmed'."
      - alert: TesseraGatewayLosesProofs
        expr: increase(tessera_gateway_unstored_proofs_total[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "Gateway {{ $labels.instance }} has settled orders whose proofs only the ledgers have; check its /ready."
