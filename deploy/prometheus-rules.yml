# Scrape every controller. Only the one that leads has series for the cluster, so each rule takes
# the maximum over all of them. `tidewater alerts` names the disks and hosts, and says what to do.
groups:
  - name: tidewater
    interval: 1s
    rules:
      # These two keep their last values while no controller leads, so that an election resolves nothing.
      - record: cluster:tidewater_alerts
        expr: max by (kind) (tidewater_alerts) or (cluster:tidewater_alerts unless on () tidewater_controller_leader == 1)
      - record: cluster:tidewater_standby_lag_alert
        expr: max by (disk) (tidewater_standby_lag_alert) or (cluster:tidewater_standby_lag_alert unless on () tidewater_controller_leader == 1)
      - alert: TidewaterStandbyLag
        expr: max by (disk) (cluster:tidewater_standby_lag_alert) > 0
        labels:
          severity: warning
        annotations:
          summary: The standby of {{ $labels.disk }} is more than 5 s behind.
      - alert: TidewaterDataAtRisk
        expr: max by (kind) (cluster:tidewater_alerts{kind=~"copy_.*|hosts_silent|failover_held_back|drive_unavailable|disk_waiting|standby_lost|standby_reseeding|registry_unhealthy|revocation_lost"}) > 0
        labels:
          severity: critical
        annotations:
          summary: Run `tidewater alerts` to see what to do about {{ $labels.kind }}.
      - alert: TidewaterNeedsAttention
        expr: max by (kind) (cluster:tidewater_alerts{kind=~"standby_error|standby_shares_rack|rule_broken|image_in_place|drive_shared|host_down|drive_slow|path_slow|move_stuck|vm_stuck|volume_unmended|certificate_expiry|patch_failed|rollout_.*"}) > 0
        labels:
          severity: warning
        annotations:
          summary: Run `tidewater alerts` to see what to do about {{ $labels.kind }}.
      - alert: TidewaterOwnerUnreachable
        expr: max(cluster:tidewater_alerts{kind="owner_unreachable"}) > 0
        labels:
          severity: critical
        annotations:
          summary: A guest hangs, because its host cannot reach its disk. Run `tidewater alerts` to see which.
      - alert: TidewaterGuestFailing
        expr: max(cluster:tidewater_alerts{kind="guest_failing"}) > 0
        labels:
          severity: critical
        annotations:
          summary: A guest gets only errors from its disk. Run `tidewater alerts` to see which, and stop or restart its VM.
      - alert: TidewaterSnapshotLost
        expr: max(cluster:tidewater_alerts{kind="snapshot_lost"}) > 0
        labels:
          severity: warning
        annotations:
          summary: A disk's owner or standby lacks a snapshot. Run `tidewater alerts` to see which, and whether another host has it.
      - alert: TidewaterSecondWriter
        expr: max(cluster:tidewater_alerts{kind="second_writer"}) > 0
        labels:
          severity: critical
        annotations:
          summary: Clients at two addresses want to write to one disk. Run `tidewater alerts` to see which, and stop the second.
      - alert: TidewaterHandoverPending
        expr: max(cluster:tidewater_alerts{kind="handover_pending"}) > 0
        labels:
          severity: critical
        annotations:
          summary: A guest waits for its disk to be handed over. Run `tidewater alerts` to see which, and finish or call off its migration.
      - alert: TidewaterAttachmentLeftBehind
        expr: max(cluster:tidewater_alerts{kind="attachment_left_behind"}) > 0
        labels:
          severity: warning
        annotations:
          summary: A disk is still attached to a host that has no guest for it. Run `tidewater alerts` to see which, and detach it.
      - alert: TidewaterHostSpaceLow
        expr: max(cluster:tidewater_alerts{kind="host_space_low"}) > 0
        labels:
          severity: warning
        annotations:
          summary: A host is running out of space. Run `tidewater alerts` to see which, and free space or move disks away.
      - alert: TidewaterBackupOverdue
        expr: max(cluster:tidewater_alerts{kind="backup_overdue"}) > 0
        labels:
          severity: warning
        annotations:
          summary: A disk has missed an off-site backup. Run `tidewater alerts` to see which, and look at the log of `tidewater archive serve`.
      - alert: TidewaterHostOvercommitted
        expr: max(cluster:tidewater_alerts{kind="host_overcommitted"}) > 0
        labels:
          severity: warning
        annotations:
          summary: A host's disks add up to many times its space. Run `tidewater alerts` to see which, and move disks away.
      - alert: TidewaterHostFull
        expr: max(cluster:tidewater_alerts{kind="host_full"}) > 0
        labels:
          severity: critical
        annotations:
          summary: A host is full, and guests' writes may be failing. Run `tidewater alerts` to see which, and free space or evacuate it.
      - alert: TidewaterPushesFail
        expr: max(tidewater_alertmanagers_failing) > 0
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: The leading controller cannot push its alerts to an Alertmanager. Its log says why.
      - alert: TidewaterNoLeader
        expr: absent(tidewater_controller_leader == 1)
        for: 15s
        labels:
          severity: critical
        annotations:
          summary: No controller leads, so nothing watches the standbys or plans the moves.
