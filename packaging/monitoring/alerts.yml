# Prometheus alert rules. docs/operations/runbook.md has a section with the name of each alert.
groups:
  - name: steadydisk
    rules:
      - alert: SteadydiskVolumeUnavailable
        expr: steadydisk_volume_unavailable == 1
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "Volume {{ $labels.volume }} on gateway {{ $labels.gateway }} cannot serve: {{ $labels.reason }}"}
      - alert: SteadydiskGroupsUnavailable
        expr: steadydisk_unavailable_groups > 0
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "I/O stalls in {{ $value }} groups"}
      - alert: SteadydiskSingleCopy
        expr: steadydisk_single_copy_groups > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} groups have one complete copy"}
      - alert: SteadydiskRackExposed
        expr: steadydisk_rack_exposed_groups > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The outage of one rack can stall {{ $value }} groups"}
      - alert: SteadydiskUnrepairedBlocks
        expr: steadydisk_unrepaired_groups > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} groups have blocks without a reachable intact copy"}
      - alert: SteadydiskGatewayDown
        expr: steadydisk_gateway_up == 0 and steadydisk_gateway_volumes > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "Gateway {{ $labels.gateway }} is down with volumes attached"}
      - alert: SteadydiskGatewayAlarm
        expr: steadydisk_gateway_alarms > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Gateway {{ $labels.gateway }} reports an alarm"}
      - alert: SteadydiskNodeFull
        expr: steadydisk_node_full == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Node {{ $labels.node }} refuses writes"}
      - alert: SteadydiskNoManager
        expr: steadydisk_manager_up == 0 or absent(steadydisk_manager_up)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No manager answers, or no exporter is scraped"}
      - alert: SteadydiskLateWrites
        expr: sum without (cause) (rate(steadydisk_gateway_late_writes_total{cause!="volume_limit"}[5m])) / rate(steadydisk_gateway_writes_total[5m]) > 0.001
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Over 0.1% of the writes of gateway {{ $labels.gateway }} exceed 10 ms"}
      - alert: SteadydiskSparesMissing
        expr: steadydisk_missing_spares > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} groups have no spare member"}
      - alert: SteadydiskNodeDown
        expr: steadydisk_node_info{state!="up",mode!="maintenance"}
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Node {{ $labels.node }} is {{ $labels.state }}"}
      - alert: SteadydiskNodeFault
        expr: steadydisk_node_info{state="up"} and ignoring (host, rack, state, mode) steadydisk_node_up == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Node {{ $labels.node }} runs, but cannot serve"}
      - alert: SteadydiskDuplicateProcess
        expr: steadydisk_duplicate_processes > 0
        labels: {severity: warning}
        annotations: {summary: "A second process has started with the identity of a running daemon"}
      - alert: SteadydiskControlHostDown
        expr: steadydisk_control_up == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.role }} {{ $labels.name }} is down"}
      - alert: SteadydiskManagerMissing
        expr: count without (name, role) (steadydisk_control_up{role="manager"}) < clamp_max(count without (name, role) (steadydisk_control_up{role="etcd"}), 3)
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Only {{ $value }} control hosts have ever run a manager"}
      - alert: SteadydiskEtcdSpace
        expr: steadydisk_etcd_database_bytes > 1.5 * 2^30 or steadydisk_etcd_alarms > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "etcd member {{ $labels.name }} is near its quota, or has an alarm"}
      - alert: SteadydiskDegradedTooLong
        expr: steadydisk_degraded_groups > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} groups have lacked a copy for an hour"}
      # Covers each cause of `status` that has no rule of its own. A rebuild may take as long as above.
      - alert: SteadydiskUnhealthy
        expr: steadydisk_health{health="ok"} == 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "The cluster has been degraded or unavailable for an hour; `steadydisk status` names the causes"}
      - alert: SteadydiskNodeSlow
        expr: steadydisk_node_slow == 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The device, CPU or network of node {{ $labels.node }} is slow"}
      - alert: SteadydiskCorruptBlocks
        expr: increase(steadydisk_node_corrupt_blocks_total[1h]) + increase(steadydisk_node_damaged_metadata_blocks_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "Node {{ $labels.node }} has read corrupt blocks"}
      - alert: SteadydiskSpaceLow
        expr: steadydisk_used_ratio_after_failure > 0.85 or steadydisk_used_bytes / steadydisk_capacity_bytes > 0.8
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The cluster is {{ $value | humanizePercentage }} full, now or after the loss of its largest node, host or rack"}
      - alert: SteadydiskMetadataLow
        expr: steadydisk_node_metadata_bytes / steadydisk_node_metadata_limit_bytes > 0.8
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Node {{ $labels.node }} has used {{ $value | humanizePercentage }} of its metadata limit"}
      - alert: SteadydiskMemoryLow
        expr: steadydisk_node_memory_bytes / steadydisk_node_memory_limit_bytes > 0.8
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Node {{ $labels.node }} has used {{ $value | humanizePercentage }} of its memory limit"}
      - alert: SteadydiskReclaimBacklog
        expr: steadydisk_node_reclaim_backlog_bytes > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "Node {{ $labels.node }} has been freeing deleted snapshots or volumes for an hour"}
      - alert: SteadydiskScheduleFailing
        expr: steadydisk_failed_schedules > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} snapshot schedules are failing"}
      - alert: SteadydiskBackupOverdue
        expr: steadydisk_overdue_backups > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The newest backup of {{ $value }} volumes is overdue"}
      - alert: SteadydiskBackupJobsFailing
        expr: steadydisk_failing_jobs + steadydisk_paused_repositories > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "Backups or prunes have been failing or paused for an hour"}
      - alert: SteadydiskStandbyOverdue
        expr: steadydisk_overdue_standbys > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The recovery point of {{ $value }} standbys is too old"}
      - alert: SteadydiskCertificateExpiring
        expr: steadydisk_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.role }} {{ $labels.name }} expires within 30 days"}
