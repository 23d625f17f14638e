# Prometheus rules. One job scrapes all servers of one cluster, and its name starts with "tillerkv".
# Each alert has a section in docs/operations.md.
groups:
  - name: tillerkv
    rules:
      - record: tillerkv:log_tolerated_failures
        expr: max by (job) (tillerkv_health_tolerated_log_failures)

      # Clients read through the nodes, so the view of the table servers counts only if no node has one.
      - record: tillerkv:shard_tolerated_failures
        expr: |-
          max by (job) (tillerkv_health_tolerated_shard_failures and on (job, instance) tillerkv_node_epoch)
          or max by (job) (tillerkv_health_tolerated_shard_failures)

      - record: tillerkv:node_version_lag
        expr: |-
          max by (job) (tillerkv_node_committed_version) - on (job) group_right tillerkv_node_committed_version

      - alert: TillerkvServerDown
        expr: up{job=~"tillerkv.*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes"
          runbook: docs/operations.md#tillerkvserverdown

      - alert: TillerkvNoLeader
        expr: |-
          max by (job) (tillerkv_node_reaches_leader) == 0
          or count by (job) (up{job=~"tillerkv.*"}) unless count by (job) (tillerkv_node_reaches_leader)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "No node reaches a leader, so commits are refused"
          runbook: docs/operations.md#tillerkvnoleader

      - alert: TillerkvForkedHistory
        expr: max by (job) (tillerkv_health_problems{kind="forked"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "The cluster has committed two histories, and has stopped its service"
          runbook: docs/operations.md#tillerkvforkedhistory

      - alert: TillerkvNoStandby
        expr: sum by (job) (tillerkv_node_role{role="standby"}) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "No standby follows the log"
          runbook: docs/operations.md#tillerkvnostandby

      - alert: TillerkvLogQuorumLost
        expr: tillerkv:log_tolerated_failures < 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Too few log replicas are verified and writable to commit"
          runbook: docs/operations.md#tillerkvlogquorumlost

      - alert: TillerkvLogRedundancyLost
        expr: tillerkv:log_tolerated_failures == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "One more failed log replica stops commits"
          runbook: docs/operations.md#tillerkvlogredundancylost

      - alert: TillerkvShardUnreadable
        expr: tillerkv:shard_tolerated_failures < 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "A shard has no readable replica, so reads of its keys fail"
          runbook: docs/operations.md#tillerkvshardunreadable

      - alert: TillerkvShardRedundancyLost
        expr: tillerkv:shard_tolerated_failures == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A shard has only one readable replica"
          runbook: docs/operations.md#tillerkvshardredundancylost

      - alert: TillerkvRangeLost
        expr: max by (job) (tillerkv_health_problems{kind="lost_range"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A key range is lost, so reads and writes of its keys fail"
          runbook: docs/operations.md#tillerkvrangelost

      - alert: TillerkvPlacementViolation
        expr: max by (job) (tillerkv_health_problems{kind="misplaced"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Replicas of a shard or of the log share a zone"
          runbook: docs/operations.md#tillerkvplacementviolation

      - alert: TillerkvZoneLossNotTolerated
        expr: max by (job) (tillerkv_health_tolerates_zone_loss) == 0 and max by (job) (tillerkv_health_zones) >= 3
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The loss of one more zone can stop the cluster"
          runbook: docs/operations.md#tillerkvzonelossnottolerated

      - alert: TillerkvHighCrossZoneTraffic
        expr: rate(tillerkv_cross_zone_received_bytes_total[5m]) > 250e6
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} receives over 250 MB/s from other zones"
          runbook: docs/operations.md#tillerkvhighcrosszonetraffic

      - alert: TillerkvProblem
        expr: max by (job, kind) (tillerkv_health_problems{kind!~"copying|degraded"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The cluster has a problem of kind {{ $labels.kind }}"
          runbook: docs/operations.md#tillerkvproblem

      - alert: TillerkvHealthUnknown
        expr: tillerkv_ready unless on (job, instance) tillerkv_health_problems
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not know the state of the cluster"
          runbook: docs/operations.md#tillerkvhealthunknown

      - alert: TillerkvLogUnverified
        expr: tillerkv_log_member == 1 and tillerkv_log_verified == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The log replica on {{ $labels.instance }} is unverified"
          runbook: docs/operations.md#tillerkvlogunverified

      - alert: TillerkvLogLag
        expr: tillerkv_log_lag_seconds >= 2
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The log replica on {{ $labels.instance }} lags behind the commits"
          runbook: docs/operations.md#tillerkvloglag

      - alert: TillerkvReplicasDiffer
        expr: |-
          increase(tillerkv_scrub_divergent_ranges_total[1h]) > 0
          or increase(tillerkv_scrub_disputed_ranges_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has found rows that differ between replicas"
          runbook: docs/operations.md#tillerkvreplicasdiffer

      - alert: TillerkvDamagedRows
        expr: increase(tillerkv_shard_repaired_files_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has repaired a damaged row file"
          runbook: docs/operations.md#tillerkvdamagedrows

      - alert: TillerkvDiskError
        expr: tillerkv_log_disk_error == 1 or tillerkv_shard_store_error == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write its log or its rows"
          runbook: docs/operations.md#tillerkvdiskerror

      - alert: TillerkvSlowLogSync
        expr: |-
          histogram_quantile(0.99, rate(tillerkv_log_sync_seconds_bucket[5m])) > 0.05
          or tillerkv_log_sync_pending_seconds > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Log syncs on {{ $labels.instance }} take more than 50 ms"
          runbook: docs/operations.md#tillerkvslowlogsync

      - alert: TillerkvFrequentElections
        expr: >-
          sum by (job) (increase(tillerkv_node_elections_won_total[10m]))
          - sum by (job) (increase(tillerkv_node_wrong_suspicions_total[10m])) > 5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "More than 5 elections in 10 minutes, not counting wrong suspicions"
          runbook: docs/operations.md#tillerkvfrequentelections

      - alert: TillerkvFrequentWrongSuspicions
        expr: sum by (job) (increase(tillerkv_node_wrong_suspicions_total[10m])) > 30
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "More than 30 working leaders were deposed in 10 minutes"
          runbook: docs/operations.md#tillerkvfrequentwrongsuspicions

      - alert: TillerkvCommitsThrottled
        expr: rate(tillerkv_node_leader_throttle_waits_total[1m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The leader waits for shard replicas that are behind the log"
          runbook: docs/operations.md#tillerkvcommitsthrottled

      - alert: TillerkvApplyLag
        expr: tillerkv_shard_apply_lag_records > 10000
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The shard replica on {{ $labels.instance }} is behind the log"
          runbook: docs/operations.md#tillerkvapplylag

      - alert: TillerkvWriteStall
        expr: avg_over_time(tillerkv_shard_write_stalled[5m]) > 0.2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Row writes on {{ $labels.instance }} are stalled more than 20% of the time"
          runbook: docs/operations.md#tillerkvwritestall

      - alert: TillerkvCopyStalled
        expr: tillerkv_shard_missing > 0 and rate(tillerkv_shard_copied_bytes_total[5m]) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks shards and copies nothing"
          runbook: docs/operations.md#tillerkvcopystalled

      - alert: TillerkvNodeVersionLag
        expr: |-
          tillerkv_node_committed_version
          < on (job) group_left max by (job) (tillerkv_node_committed_version offset 1m)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is more than a minute behind the other nodes"
          runbook: docs/operations.md#tillerkvnodeversionlag

      - alert: TillerkvHighCommitLatency
        expr: |-
          histogram_quantile(0.99,
            sum by (job, le) (rate(tillerkv_node_latency_seconds_bucket{stage="commit"}[5m]))) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The 99th percentile of commit latency is above 100 ms"
          runbook: docs/operations.md#tillerkvhighcommitlatency

      - alert: TillerkvHighAbortRatio
        expr: |-
          sum by (job) (rate(tillerkv_node_leader_aborts_total[5m]))
          > 0.1 * sum by (job) (rate(tillerkv_node_leader_commits_total[5m])) + 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "More than one commit is rejected for 10 that succeed"
          runbook: docs/operations.md#tillerkvhighabortratio

      - alert: TillerkvCommitsRefused
        expr: rate(tillerkv_node_commit_refusals_total[1m]) > 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses commits"
          runbook: docs/operations.md#tillerkvcommitsrefused

      - alert: TillerkvLoopStalled
        expr: tillerkv_loop_stall_seconds > 5
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "The {{ $labels.loop }} loop of {{ $labels.instance }} does not run"
          runbook: docs/operations.md#tillerkvloopstalled

      - alert: TillerkvStandbyClusterLags
        expr: |-
          max by (job) (tillerkv_cluster_standby) == 1
          unless max by (job) (tillerkv_node_leader_standby_lag_seconds) < 30
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A standby cluster is more than 30 s behind, or has no follower"
          runbook: docs/operations.md#tillerkvstandbyclusterlags

      - alert: TillerkvRestoreIncomplete
        expr: |-
          max by (job) (tillerkv_cluster_restore_incomplete) == 1
          unless sum by (job) (rate(tillerkv_node_leader_batches_total[1m])) > 5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A restore has stopped, and the cluster refuses clients"
          runbook: docs/operations.md#tillerkvrestoreincomplete

      - alert: TillerkvArchiveLag
        expr: |-
          max by (job) (tillerkv_archive_lag_seconds) > 30
          or max by (job) (max_over_time(tillerkv_archive_lag_seconds[1d])) unless on (job) tillerkv_archive_lag_seconds
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The archive lacks recent commits, or its writer has stopped"
          runbook: docs/operations.md#tillerkvarchivelag

      - alert: TillerkvArchiveGap
        expr: tillerkv_archive_gap_age_seconds < 3600
        labels: {severity: warning}
        annotations:
          summary: "The archive has versions that cannot be restored"
          runbook: docs/operations.md#tillerkvarchivegap
