# Run with `promtool test rules`. In each test, the job "tillerkv-healthy" must not alert, and the job "tillerkv" must.
rule_files: [alerts.yml]
evaluation_interval: 10s
tests:
  - interval: 10s
    input_series:
      - series: 'up{job="tillerkv-healthy",instance="a"}'
        values: 1x120
      - series: 'up{job="tillerkv",instance="a"}'
        values: 0x120
    alert_rule_test:
      - eval_time: 18m
        alertname: TillerkvServerDown
        exp_alerts:
          - exp_labels: {job: tillerkv, instance: a, severity: warning}
            exp_annotations:
              summary: a does not answer scrapes
              runbook: docs/operations.md#tillerkvserverdown

  - interval: 10s
    input_series:
      - series: 'tillerkv_node_reaches_leader{job="tillerkv-healthy",instance="a"}'
        values: 1x120
      - series: 'tillerkv_node_reaches_leader{job="tillerkv",instance="a"}'
        values: 0x120
      - series: 'tillerkv_node_reaches_leader{job="tillerkv-healthy",instance="b"}'
        values: 0x120
      - series: 'tillerkv_node_reaches_leader{job="tillerkv",instance="b"}'
        values: 0x120
    alert_rule_test:
      - eval_time: 18m
        alertname: TillerkvNoLeader
        exp_alerts:
          - exp_labels: {job: tillerkv, severity: critical}
            exp_annotations:
              summary: No node reaches a leader, so commits are refused
              runbook: docs/operations.md#tillerkvnoleader

  - interval: 10s
    input_series:
      - series: 'tillerkv_node_role{job="tillerkv-healthy",instance="a",role="standby"}'
        values: 1x120
      - series: 'tillerkv_node_role{job="tillerkv",instance="a",role="standby"}'
        values: 0x120
    alert_rule_test:
      - eval_time: 18m
        alertname: TillerkvNoStandby
        exp_alerts:
          - exp_labels: {job: tillerkv, severity: warning}
            exp_annotations:
              summary: No standby follows the log
              runbook: docs/operations.md#tillerkvnostandby

  - interval: 10s
    input_series:
      - series: 'tillerkv_health_tolerated_log_failures{job="tillerkv-healthy",instance="a"}'
        values: '0+0x120'
      - series: 'tillerkv_health_tolerated_log_failures{job="tillerkv-healthy",instance="b"}'
        values: '-2+0x120'
      - series: 'tillerkv_health_tolerated_log_failures{job="tillerkv",instance="a"}'
        values: '-1+0x120'
    alert_rule_test:
      - eval_time: 18m
        alertname: TillerkvLogQuorumLost
        exp_alerts:
          - exp_labels: {job: tillerkv, severity: critical}
            exp_annotations:
              summary: Too few log replicas are verified and writable to commit
              runbook: docs/operations.md#tillerkvlogquorumlost

  - interval: 10s
    input_series:
      - series: 'tillerkv_health_tolerated_log_failures{job="tillerkv-healthy",instance="a"}'
        values: '1+0x120'
      - series: 'tillerkv_health_tolerated_log_failures{job="tillerkv-healthy",instance="b"}'
        values: '-2+0x120'
      - series: 'tillerkv_health_tolerated_log_failures{job="tillerkv",instance="a"}'
        values: '0+0x120'
    alert_rule_test:
      - eval_time: 18m
        alertname: TillerkvLogRedundancyLost
        exp_alerts:
          - exp_labels: {job: tillerkv, severity: warning}
            exp_annotations:
              summary: One more failed log replica stops commits
              runbook: docs/operations.md#tillerkvlogredundancylost

  - interval: 10s
    input_series:
      - series: 'tillerkv_log_member{job="tillerkv-healthy",instance="a"}'
        values: 0x120
      - series: 'tillerkv_log_member{job="tillerkv",instance="a"}'
        values: 1x120
      - series: 'tillerkv_log_verified{job="tillerkv-healthy",instance="a"}'
        values: 0x120
      - series: 'tillerkv_log_verified{job="tillerkv",instance="a"}'
        values: 0x120
    alert_rule_test:
      - eval_time: 18m
        alertname: TillerkvLogUnverified
        exp_alerts:
          - exp_labels: {job: tillerkv, instance: a, severity: warning}
            exp_annotations:
              summary: The log replica on a is unverified
              runbook: docs/operations.md#tillerkvlogunverified

  - interval: 10s
    input_series:
      - {series: 'tillerkv_log_lag_seconds{job="tillerkv", instance="a"}', values: 2+1x30}
      - {series: 'tillerkv_log_lag_seconds{job="tillerkv", instance="b"}', values: 0.1x30}
    alert_rule_test:
      - eval_time: 3m
        alertname: TillerkvLogLag
        exp_alerts:
          - exp_labels: {job: tillerkv, instance: a, severity: warning}
            exp_annotations:
              summary: The log replica on a lags behind the commits
              runbook: docs/operations.md#tillerkvloglag

  - interval: 10s
    input_series:
      - series: 'tillerkv_log_disk_error{job="tillerkv-healthy",instance="a"}'
        values: 0x120
      - series: 'tillerkv_log_disk_error{job="tillerkv",instance="a"}'
        values: 0x120
      - series: 'tillerkv_shard_store_error{job="tillerkv-healthy",instance="a"}'
        values: 0x120
      - series: 'tillerkv_shard_store_error{job="tillerkv",instance="a"}'
        values: 1x120
    alert_rule_test:
      - eval_time: 18m
        alertname: TillerkvDiskError
        exp_alerts:
          - exp_labels: {job: tillerkv, instance: a, severity: critical}
            exp_annotations:
              summary: a cannot write its log or its rows
              runbook: docs/operations.md#tillerkvdiskerror

  - interval: 10s
    input_series:
      - series: 'tillerkv_log_sync_seconds_bucket{job="tillerkv-healthy",instance="a",le="0.032"}'
        values: 0+10x120
      - series: 'tillerkv_log_sync_seconds_bucket{job="tillerkv",instance="a",le="0.032"}'
        values: 0x120
      - series: 'tillerkv_log_sync_seconds_bucket{job="tillerkv-healthy",instance="a",le="0.128"}'
        values: 0+10x120
      - series: 'tillerkv_log_sync_seconds_bucket{job="tillerkv",instance="a",le="0.128"}'
        values: 0+10x120
      - series: 'tillerkv_log_sync_seconds_bucket{job="tillerkv-healthy",instance="a",le="+Inf"}'
        values: 0+10x120
      - series: 'tillerkv_log_sync_seconds_bucket{job="tillerkv",instance="a",le="+Inf"}'
        values: 0+10x120
    alert_rule_test:
      - eval_time: 18m
        alertname: TillerkvSlowLogSync
        exp_alerts:
          - exp_labels: {job: tillerkv, instance: a, severity: warning}
            exp_annotations:
              summary: Log syncs on a take more than 50 ms
              runbook: docs/operations.md#tillerkvslowlogsync

  - interval: 10s
    input_series:
      - series: 'tillerkv_node_elections_won_total{job="tillerkv-healthy",instance="a"}'
        values: 1x80 34x40  # 4 failures and 29 wrong suspicions.
      - series: 'tillerkv_node_wrong_suspicions_total{job="tillerkv-healthy",instance="b"}'
        values: 0x80 29x40
      - series: 'tillerkv_node_elections_won_total{job="tillerkv",instance="a"}'
        values: 1x80 7x40
      - series: 'tillerkv_node_wrong_suspicions_total{job="tillerkv",instance="a"}'
        values: 0x120
      - series: 'tillerkv_node_elections_won_total{job="tillerkv-suspected",instance="a"}'
        values: 1x80 32x40
      - series: 'tillerkv_node_wrong_suspicions_total{job="tillerkv-suspected",instance="b"}'
        values: 0x80 31x40
    alert_rule_test:
      - eval_time: 18m
        alertname: TillerkvFrequentElections
        exp_alerts:
          - exp_labels: {job: tillerkv, severity: warning}
            exp_annotations:
              summary: More than 5 elections in 10 minutes, not counting wrong suspicions
              runbook: docs/operations.md#tillerkvfrequentelections
      - eval_time: 18m
        alertname: TillerkvFrequentWrongSuspicions
        exp_alerts:
          - exp_labels: {job: tillerkv-suspected, severity: warning}
            exp_annotations:
              summary: More than 30 working leaders were deposed in 10 minutes
              runbook: docs/operations.md#tillerkvfrequentwrongsuspicions

  - interval: 10s
    input_series:
      - series: 'tillerkv_node_leader_throttle_waits_total{job="tillerkv-healthy",instance="a"}'
        values: 7x120
      - series: 'tillerkv_node_leader_throttle_waits_total{job="tillerkv",instance="a"}'
        values: 0+100x120
    alert_rule_test:
      - eval_time: 18m
        alertname: TillerkvCommitsThrottled
        exp_alerts:
          - exp_labels: {job: tillerkv, instance: a, severity: warning}
            exp_annotations:
              summary: The leader waits for shard replicas that are behind the log
              runbook: docs/operations.md#tillerkvcommitsthrottled

  - interval: 10s
    input_series:
      - series: 'tillerkv_shard_apply_lag_records{job="tillerkv-healthy",instance="a"}'
        values: 20x120
      - series: 'tillerkv_shard_apply_lag_records{job="tillerkv",instance="a"}'
        values: 50000x120
    alert_rule_test:
      - eval_time: 18m
        alertname: TillerkvApplyLag
        exp_alerts:
          - exp_labels: {job: tillerkv, instance: a, severity: warning}
            exp_annotations:
              summary: The shard replica on a is behind the log
              runbook: docs/operations.md#tillerkvapplylag

  - interval: 10s
    input_series:
      - series: 'tillerkv_shard_write_stalled{job="tillerkv-healthy",instance="a"}'
        values: 0x120
      - series: 'tillerkv_shard_write_stalled{job="tillerkv",instance="a"}'
        values: 1x120
    alert_rule_test:
      - eval_time: 18m
        alertname: TillerkvWriteStall
        exp_alerts:
          - exp_labels: {job: tillerkv, instance: a, severity: warning}
            exp_annotations:
              summary: Row writes on a are stalled more than 20% of the time
              runbook: docs/operations.md#tillerkvwritestall

  - interval: 10s
    input_series:
      - series: 'tillerkv_shard_missing{job="tillerkv-healthy",instance="a"}'
        values: 3x120
      - series: 'tillerkv_shard_missing{job="tillerkv",instance="a"}'
        values: 3x120
      - series: 'tillerkv_shard_copied_bytes_total{job="tillerkv-healthy",instance="a"}'
        values: 0+1000x120
      - series: 'tillerkv_shard_copied_bytes_total{job="tillerkv",instance="a"}'
        values: 1000x120
    alert_rule_test:
      - eval_time: 18m
        alertname: TillerkvCopyStalled
        exp_alerts:
          - exp_labels: {job: tillerkv, instance: a, severity: warning}
            exp_annotations:
              summary: a lacks shards and copies nothing
              runbook: docs/operations.md#tillerkvcopystalled

  - interval: 10s
    input_series:
      - series: 'tillerkv_node_committed_version{job="tillerkv-healthy",instance="a"}'
        values: 0+100x120
      - series: 'tillerkv_node_committed_version{job="tillerkv",instance="a"}'
        values: 100x120
      - series: 'tillerkv_node_committed_version{job="tillerkv-healthy",instance="b"}'
        values: 50+100x120
      - series: 'tillerkv_node_committed_version{job="tillerkv",instance="b"}'
        values: 50+100x120
    alert_rule_test:
      - eval_time: 18m
        alertname: TillerkvNodeVersionLag
        exp_alerts:
          - exp_labels: {job: tillerkv, instance: a, severity: warning}
            exp_annotations:
              summary: a is more than a minute behind the other nodes
              runbook: docs/operations.md#tillerkvnodeversionlag

  - interval: 10s
    input_series:
      - series: 'tillerkv_node_latency_seconds_bucket{job="tillerkv-healthy",instance="a",stage="commit",le="0.064"}'
        values: 0+10x120
      - series: 'tillerkv_node_latency_seconds_bucket{job="tillerkv",instance="a",stage="commit",le="0.064"}'
        values: 0x120
      - series: 'tillerkv_node_latency_seconds_bucket{job="tillerkv-healthy",instance="a",stage="commit",le="0.256"}'
        values: 0+10x120
      - series: 'tillerkv_node_latency_seconds_bucket{job="tillerkv",instance="a",stage="commit",le="0.256"}'
        values: 0+10x120
      - series: 'tillerkv_node_latency_seconds_bucket{job="tillerkv-healthy",instance="a",stage="commit",le="+Inf"}'
        values: 0+10x120
      - series: 'tillerkv_node_latency_seconds_bucket{job="tillerkv",instance="a",stage="commit",le="+Inf"}'
        values: 0+10x120
    alert_rule_test:
      - eval_time: 18m
        alertname: TillerkvHighCommitLatency
        exp_alerts:
          - exp_labels: {job: tillerkv, severity: warning}
            exp_annotations:
              summary: The 99th percentile of commit latency is above 100 ms
              runbook: docs/operations.md#tillerkvhighcommitlatency

  - interval: 10s
    input_series:
      - series: 'tillerkv_node_leader_aborts_total{job="tillerkv-healthy",instance="a",cause="conflict"}'
        values: 0+100x120
      - series: 'tillerkv_node_leader_aborts_total{job="tillerkv",instance="a",cause="conflict"}'
        values: 0+3000x120
      - series: 'tillerkv_node_leader_commits_total{job="tillerkv-healthy",instance="a"}'
        values: 0+10000x120
      - series: 'tillerkv_node_leader_commits_total{job="tillerkv",instance="a"}'
        values: 0+10000x120
    alert_rule_test:
      - eval_time: 18m
        alertname: TillerkvHighAbortRatio
        exp_alerts:
          - exp_labels: {job: tillerkv, severity: warning}
            exp_annotations:
              summary: More than one commit is rejected for 10 that succeed
              runbook: docs/operations.md#tillerkvhighabortratio

  - interval: 10s
    input_series:
      - series: 'tillerkv_node_commit_refusals_total{job="tillerkv-healthy",instance="a"}'
        values: 5x120
      - series: 'tillerkv_node_commit_refusals_total{job="tillerkv",instance="a"}'
        values: 0+100x120
    alert_rule_test:
      - eval_time: 18m
        alertname: TillerkvCommitsRefused
        exp_alerts:
          - exp_labels: {job: tillerkv, instance: a, severity: critical}
            exp_annotations:
              summary: a refuses commits
              runbook: docs/operations.md#tillerkvcommitsrefused

  - interval: 10s
    input_series:
      - series: 'tillerkv_loop_stall_seconds{job="tillerkv-healthy",instance="a",loop="log"}'
        values: 0x120
      - series: 'tillerkv_loop_stall_seconds{job="tillerkv",instance="a",loop="log"}'
        values: 0+10x120
    alert_rule_test:
      - eval_time: 18m
        alertname: TillerkvLoopStalled
        exp_alerts:
          - exp_labels: {job: tillerkv, instance: a, loop: log, severity: critical}
            exp_annotations:
              summary: The log loop of a does not run
              runbook: docs/operations.md#tillerkvloopstalled

  - interval: 10s
    input_series:
      - series: 'tillerkv_cluster_standby{job="tillerkv-healthy",instance="a"}'
        values: 1x120
      - series: 'tillerkv_cluster_standby{job="tillerkv",instance="a"}'
        values: 1x120
      - series: 'tillerkv_node_leader_standby_lag_seconds{job="tillerkv-healthy",instance="a"}'
        values: 0.7x120
    alert_rule_test:
      - eval_time: 18m
        alertname: TillerkvStandbyClusterLags
        exp_alerts:
          - exp_labels: {job: tillerkv, severity: warning}
            exp_annotations:
              summary: A standby cluster is more than 30 s behind, or has no follower
              runbook: docs/operations.md#tillerkvstandbyclusterlags

  - interval: 10s
    input_series:
      - series: 'tillerkv_cluster_restore_incomplete{job="tillerkv-healthy",instance="a"}'
        values: 1x120
      - series: 'tillerkv_cluster_restore_incomplete{job="tillerkv",instance="a"}'
        values: 1x120
      - series: 'tillerkv_node_leader_batches_total{job="tillerkv-healthy",instance="a"}'
        values: 0+1000x120
      - series: 'tillerkv_node_leader_batches_total{job="tillerkv",instance="a"}'
        values: 9x120
    alert_rule_test:
      - eval_time: 18m
        alertname: TillerkvRestoreIncomplete
        exp_alerts:
          - exp_labels: {job: tillerkv, severity: warning}
            exp_annotations:
              summary: A restore has stopped, and the cluster refuses clients
              runbook: docs/operations.md#tillerkvrestoreincomplete

  - interval: 10s
    input_series:
      - series: 'tillerkv_health_tolerated_shard_failures{job="tillerkv-healthy",instance="n"}'
        values: '0+0x120'
      - series: 'tillerkv_node_epoch{job="tillerkv-healthy",instance="n"}'
        values: '1+0x120'
      - series: 'tillerkv_health_tolerated_shard_failures{job="tillerkv-healthy",instance="a"}'
        values: '-1+0x120'
      - series: 'tillerkv_health_tolerated_shard_failures{job="tillerkv",instance="n"}'
        values: '-1+0x120'
      - series: 'tillerkv_node_epoch{job="tillerkv",instance="n"}'
        values: '1+0x120'
      - series: 'tillerkv_health_tolerated_shard_failures{job="tillerkv",instance="a"}'
        values: '2+0x120'
    alert_rule_test:
      - eval_time: 18m
        alertname: TillerkvShardUnreadable
        exp_alerts:
          - exp_labels: {job: tillerkv, severity: critical}
            exp_annotations:
              summary: A shard has no readable replica, so reads of its keys fail
              runbook: docs/operations.md#tillerkvshardunreadable

  - interval: 10s
    input_series:
      - series: 'tillerkv_health_tolerated_shard_failures{job="tillerkv-healthy",instance="a"}'
        values: '1+0x120'
      - series: 'tillerkv_health_tolerated_shard_failures{job="tillerkv",instance="a"}'
        values: '0+0x120'
    alert_rule_test:
      - eval_time: 18m
        alertname: TillerkvShardRedundancyLost
        exp_alerts:
          - exp_labels: {job: tillerkv, severity: warning}
            exp_annotations:
              summary: A shard has only one readable replica
              runbook: docs/operations.md#tillerkvshardredundancylost

  - interval: 10s
    input_series:
      - series: 'tillerkv_health_problems{job="tillerkv-healthy",instance="a",kind="copying"}'
        values: '1+0x120'
      - series: 'tillerkv_health_problems{job="tillerkv-healthy",instance="a",kind="duplicate"}'
        values: '0+0x120'
      - series: 'tillerkv_health_problems{job="tillerkv",instance="a",kind="duplicate"}'
        values: '1+0x120'
    alert_rule_test:
      - eval_time: 18m
        alertname: TillerkvProblem
        exp_alerts:
          - exp_labels: {job: tillerkv, kind: duplicate, severity: warning}
            exp_annotations:
              summary: The cluster has a problem of kind duplicate
              runbook: docs/operations.md#tillerkvproblem

  - interval: 10s
    input_series:
      - series: 'tillerkv_ready{job="tillerkv-healthy",instance="a"}'
        values: '1+0x120'
      - series: 'tillerkv_health_problems{job="tillerkv-healthy",instance="a",kind="slow"}'
        values: '0+0x120'
      - series: 'tillerkv_ready{job="tillerkv",instance="a"}'
        values: '0+0x120'
    alert_rule_test:
      - eval_time: 18m
        alertname: TillerkvHealthUnknown
        exp_alerts:
          - exp_labels: {job: tillerkv, instance: a, severity: warning}
            exp_annotations:
              summary: a does not know the state of the cluster
              runbook: docs/operations.md#tillerkvhealthunknown

  - interval: 10s
    input_series:
      - series: 'tillerkv_health_problems{job="tillerkv-healthy",instance="a",kind="forked"}'
        values: 0x120
      - series: 'tillerkv_health_problems{job="tillerkv",instance="a",kind="forked"}'
        values: 1x120
    alert_rule_test:
      - eval_time: 18m
        alertname: TillerkvForkedHistory
        exp_alerts:
          - exp_labels: {job: tillerkv, severity: critical}
            exp_annotations:
              summary: The cluster has committed two histories, and has stopped its service
              runbook: docs/operations.md#tillerkvforkedhistory

  # Servers that are down have no series, which must not silence the alerts about the whole cluster.
  - interval: 10s
    input_series:
      - series: 'up{job="tillerkv",instance="a"}'
        values: 0x120
      - series: 'tillerkv_health_tolerated_log_failures{job="tillerkv-without-tables",instance="n"}'
        values: '-2+0x120'
    promql_expr_test:
      - expr: ALERTS{alertname=~"TillerkvNoLeader|TillerkvLogQuorumLost"}
        eval_time: 1m
        exp_samples:
          - labels: 'ALERTS{alertname="TillerkvNoLeader",alertstate="firing",job="tillerkv",severity="critical"}'
            value: 1
          - labels: >-
              ALERTS{alertname="TillerkvLogQuorumLost",alertstate="firing",job="tillerkv-without-tables",
              severity="critical"}
            value: 1

  - interval: 10s
    input_series:
      - series: 'tillerkv_health_problems{job="tillerkv-healthy",instance="a",kind="lost_range"}'
        values: 0x120
      - series: 'tillerkv_health_problems{job="tillerkv",instance="a",kind="lost_range"}'
        values: 1x120
    alert_rule_test:
      - eval_time: 18m
        alertname: TillerkvRangeLost
        exp_alerts:
          - exp_labels: {job: tillerkv, severity: critical}
            exp_annotations:
              summary: A key range is lost, so reads and writes of its keys fail
              runbook: docs/operations.md#tillerkvrangelost

  - interval: 10s
    input_series:
      - series: 'tillerkv_health_problems{job="tillerkv-healthy",instance="a",kind="misplaced"}'
        values: 0x120
      - series: 'tillerkv_health_problems{job="tillerkv",instance="a",kind="misplaced"}'
        values: 1x120
    alert_rule_test:
      - eval_time: 18m
        alertname: TillerkvPlacementViolation
        exp_alerts:
          - exp_labels: {job: tillerkv, severity: warning}
            exp_annotations:
              summary: Replicas of a shard or of the log share a zone
              runbook: docs/operations.md#tillerkvplacementviolation

  - interval: 10s
    input_series:
      - series: 'tillerkv_health_tolerates_zone_loss{job="tillerkv-healthy",instance="a"}'
        values: 0x120
      - series: 'tillerkv_health_tolerates_zone_loss{job="tillerkv",instance="a"}'
        values: 0x120
      - series: 'tillerkv_health_zones{job="tillerkv-healthy",instance="a"}'
        values: 0x120
      - series: 'tillerkv_health_zones{job="tillerkv",instance="a"}'
        values: 3x120
    alert_rule_test:
      - eval_time: 18m
        alertname: TillerkvZoneLossNotTolerated
        exp_alerts:
          - exp_labels: {job: tillerkv, severity: warning}
            exp_annotations:
              summary: The loss of one more zone can stop the cluster
              runbook: docs/operations.md#tillerkvzonelossnottolerated

  - interval: 10s
    input_series:
      - series: 'tillerkv_cross_zone_received_bytes_total{job="tillerkv-healthy",instance="a"}'
        values: 0+1000000000x120
      - series: 'tillerkv_cross_zone_received_bytes_total{job="tillerkv",instance="a"}'
        values: 0+3000000000x120
    alert_rule_test:
      - eval_time: 18m
        alertname: TillerkvHighCrossZoneTraffic
        exp_alerts:
          - exp_labels: {job: tillerkv, instance: a, severity: warning}
            exp_annotations:
              summary: a receives over 250 MB/s from other zones
              runbook: docs/operations.md#tillerkvhighcrosszonetraffic

  - interval: 10s
    input_series:
      - series: 'tillerkv_scrub_divergent_ranges_total{job="tillerkv-healthy",instance="a"}'
        values: 1x120
      - series: 'tillerkv_scrub_divergent_ranges_total{job="tillerkv",instance="a"}'
        values: 0x60 1x60
    alert_rule_test:
      - eval_time: 18m
        alertname: TillerkvReplicasDiffer
        exp_alerts:
          - exp_labels: {job: tillerkv, instance: a, severity: critical}
            exp_annotations:
              summary: a has found rows that differ between replicas
              runbook: docs/operations.md#tillerkvreplicasdiffer

  - interval: 10s
    input_series:
      - series: 'tillerkv_shard_repaired_files_total{job="tillerkv-healthy",instance="a"}'
        values: 1x120
      - series: 'tillerkv_shard_repaired_files_total{job="tillerkv",instance="a"}'
        values: 0x60 1x60
    alert_rule_test:
      - eval_time: 18m
        alertname: TillerkvDamagedRows
        exp_alerts:
          - exp_labels: {job: tillerkv, instance: a, severity: warning}
            exp_annotations:
              summary: a has repaired a damaged row file
              runbook: docs/operations.md#tillerkvdamagedrows

  - interval: 10s
    input_series:
      - series: 'tillerkv_archive_lag_seconds{job="tillerkv-healthy",instance="a"}'
        values: 1x120
      - series: 'tillerkv_archive_lag_seconds{job="tillerkv",instance="a"}'
        values: 0+1x120
      - series: 'tillerkv_archive_lag_seconds{job="tillerkv-stopped",instance="a"}'
        values: 1x30 stale
      - series: 'tillerkv_archive_gap_age_seconds{job="tillerkv-healthy",instance="a"}'
        values: 9000+10x120
      - series: 'tillerkv_archive_gap_age_seconds{job="tillerkv",instance="a"}'
        values: 0+10x120
    alert_rule_test:
      - eval_time: 18m
        alertname: TillerkvArchiveLag
        exp_alerts:
          - exp_labels: {job: tillerkv, severity: critical}
            exp_annotations: &archive_lag
              summary: The archive lacks recent commits, or its writer has stopped
              runbook: docs/operations.md#tillerkvarchivelag
          - exp_labels: {job: tillerkv-stopped, severity: critical}
            exp_annotations: *archive_lag
      - eval_time: 18m
        alertname: TillerkvArchiveGap
        exp_alerts:
          - exp_labels: {job: tillerkv, instance: a, severity: warning}
            exp_annotations:
              summary: The archive has versions that cannot be restored
              runbook: docs/operations.md#tillerkvarchivegap
