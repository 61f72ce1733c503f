# docs/runbook.md has a section for each alert. `page` needs someone now; `warn` can wait for the morning.
# The annotation `channels` names those in trouble: at most ten from each node.
groups:
  - name: lockstep-viewers
    rules:
      - alert: LockstepEdgeStalled
        expr: lockstep_packager_stalled_channels > 0
        for: 20s
        labels: {severity: page}
        annotations:
          summary: 'The live edge of {{ $value }} channels has stopped at {{ $labels.instance }}.'
          channels: '{{ range printf "group by (channel) (lockstep_troubled_channel{trouble=%q,instance=%q})" "stalled" $labels.instance | query | sortByLabel "channel" }}{{ .Labels.channel }} {{ end }}'
      - alert: LockstepChannelHalted
        expr: lockstep_store_channels_halted > 0 or lockstep_packager_halted_channels > 0
        labels: {severity: page}
        annotations:
          summary: '{{ $labels.instance }} has halted {{ $value }} channels.'
          channels: '{{ range printf "group by (channel) (lockstep_troubled_channel{trouble=%q,instance=%q})" "halted" $labels.instance | query | sortByLabel "channel" }}{{ .Labels.channel }} {{ end }}'
      - alert: LockstepGaps
        expr: max by (job) (increase(lockstep_packager_gap_slots_total[5m])) > 0
        labels: {severity: page}
        annotations:
          summary: 'About {{ $value | printf "%.0f" }} slots were published with a gap in 5 minutes.'
          channels: '{{ range printf "group by (channel) (last_over_time(lockstep_troubled_channel{trouble=%q,job=%q}[5m]))" "gaps" $labels.job | query | sortByLabel "channel" }}{{ .Labels.channel }} {{ end }}'
      - alert: LockstepSegmentsUnavailable
        expr: increase(lockstep_packager_failed_segment_requests_total[5m]) > 0
        labels: {severity: page}
        annotations:
          summary: '{{ $labels.instance }} could not deliver segments that it lists.'
      - alert: LockstepViewersRefused
        expr: |
          sum without (code) (rate(lockstep_packager_responses_total{code="5xx"}[2m]))
            > 0.01 * sum without (code) (rate(lockstep_packager_responses_total[2m]))
          or rate(lockstep_packager_refused_connections_total[2m]) > 0
        for: 3m
        labels: {severity: page}
        annotations:
          summary: '{{ $labels.instance }} turns viewers away.'
      - alert: LockstepBandwidthExceeded
        expr: increase(lockstep_packager_oversized_segments_total[10m]) > 0
        labels: {severity: warn}
        annotations:
          summary: '{{ $labels.instance }} lists segments that are larger than its manifests say.'
      - alert: LockstepLagHigh
        expr: histogram_quantile(0.99, rate(lockstep_packager_lag_seconds_bucket[2m])) > 1
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: '1% of slots take over {{ $value | humanizeDuration }} to be listed at {{ $labels.instance }}.'

  - name: lockstep-redundancy
    rules:
      - alert: LockstepNodeDown
        expr: up{job="lockstep"} == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: '{{ $labels.instance }} at {{ $labels.place }} does not answer.'
      - alert: LockstepUnmonitored
        expr: absent(up{job="lockstep"})
        for: 5m
        labels: {severity: page}
        annotations:
          summary: 'Prometheus has no Lockstep node to scrape.'
      - alert: LockstepStoreNotVoting
        expr: lockstep_store_voting == 0 unless lockstep_store_forgot == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: '{{ $labels.instance }} runs but does not vote on all its channels.'
      - alert: LockstepStoreForgot
        expr: lockstep_store_forgot == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: '{{ $labels.instance }} lost its disk, and the other sites have not admitted it.'
      - alert: LockstepSiteUnfed
        expr: sum by (job, place) (lockstep_store_channels_unfed) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: 'The encoders at {{ $labels.place }} deliver no complete copies of {{ $value }} channels.'
          channels: '{{ range printf "group by (channel) (lockstep_troubled_channel{trouble=%q,place=%q})" "unfed" $labels.place | query | sortByLabel "channel" }}{{ .Labels.channel }} {{ end }}'
      - alert: LockstepFeedTrouble
        expr: sum by (job, place, condition) (lockstep_store_feeds{condition!="working"}) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: 'The encoders at {{ $labels.place }} cannot make all of {{ $value }} channels: {{ $labels.condition }}.'
          channels: '{{ range printf "group by (channel) (lockstep_troubled_channel{trouble=%q,place=%q})" "input" $labels.place | query | sortByLabel "channel" }}{{ .Labels.channel }} {{ end }}'
      - alert: LockstepEncoderDown
        expr: sum by (job, place) (lockstep_store_channels_without_encoder) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: '{{ $value }} channels, on air or booked, have no encoder at {{ $labels.place }}.'
          channels: '{{ range printf "group by (channel) (lockstep_troubled_channel{trouble=%q,place=%q})" "no_encoder" $labels.place | query | sortByLabel "channel" }}{{ .Labels.channel }} {{ end }}'
      - alert: LockstepFeedNotReady
        expr: sum by (job, place) (lockstep_store_feeds_unready) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: '{{ $value }} channels are about to start, and {{ $labels.place }} cannot use their feeds.'
          channels: '{{ range printf "group by (channel) (lockstep_troubled_channel{trouble=%q,place=%q})" "unready" $labels.place | query | sortByLabel "channel" }}{{ .Labels.channel }} {{ end }}'
      - alert: LockstepInputAtRisk
        expr: max by (job, place) (lockstep_store_encoder_input_at_risk) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: 'An encoder at {{ $labels.place }} is losing input that is not on air, or soon will.'
      - alert: LockstepNoBackup
        expr: sum by (job, place) (lockstep_store_channels_without_backup) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: 'The backup input of {{ $value }} channels does not reach {{ $labels.place }}.'
          channels: '{{ range printf "group by (channel) (lockstep_troubled_channel{trouble=%q,place=%q})" "no_backup" $labels.place | query | sortByLabel "channel" }}{{ .Labels.channel }} {{ end }}'
      - alert: LockstepFeedDiffers
        expr: sum by (job, place) (lockstep_store_channels_feed_differs) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: 'On {{ $value }} channels, {{ $labels.place }} gets another feed than the other sites.'
          channels: '{{ range printf "group by (channel) (lockstep_troubled_channel{trouble=%q,place=%q})" "feed_differs" $labels.place | query | sortByLabel "channel" }}{{ .Labels.channel }} {{ end }}'
      - alert: LockstepOnBackup
        expr: max by (job) (sum by (job, place) (lockstep_store_channels_on_backup)) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: '{{ $value }} channels are on their backup input.'
          channels: '{{ range printf "group by (channel) (lockstep_troubled_channel{trouble=%q})" "on_backup" | query | sortByLabel "channel" }}{{ .Labels.channel }} {{ end }}'
      - alert: LockstepBlackoutLate
        expr: max by (job) (sum by (job, place) (lockstep_store_channels_blackout_late)) > 0
        labels: {severity: page}
        annotations:
          summary: '{{ $value }} channels have shown the programme in a blackout.'
          channels: '{{ range printf "group by (channel) (lockstep_troubled_channel{trouble=%q})" "blackout_late" | query | sortByLabel "channel" }}{{ .Labels.channel }} {{ end }}'
      - alert: LockstepNoKey
        expr: max by (job) (sum by (job, place) (lockstep_store_channels_without_key)) > 0
        for: 10s
        labels: {severity: page}
        annotations:
          summary: '{{ $value }} protected channels withhold some tracks or all, for want of a key.'
          channels: '{{ range printf "group by (channel) (lockstep_troubled_channel{trouble=%q})" "without_key" | query | sortByLabel "channel" }}{{ .Labels.channel }} {{ end }}'
      - alert: LockstepKeysNotRotated
        expr: max by (job) (sum by (job, place) (lockstep_store_channels_key_extended)) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: '{{ $value }} channels go on with the keys of an earlier period.'
          channels: '{{ range printf "group by (channel) (lockstep_troubled_channel{trouble=%q})" "key_extended" | query | sortByLabel "channel" }}{{ .Labels.channel }} {{ end }}'
      - alert: LockstepKeyServerFailing
        expr: max by (job) (sum by (job, place) (lockstep_store_channels_key_server_failing)) > 0
        for: 1m
        labels: {severity: warn}
        annotations:
          summary: 'Requests for the next keys of {{ $value }} channels are failing.'
          channels: '{{ range printf "group by (channel) (lockstep_troubled_channel{trouble=%q})" "key_server_failing" | query | sortByLabel "channel" }}{{ .Labels.channel }} {{ end }}'
      - alert: LockstepWrappingKeyWrong
        expr: lockstep_store_channels_wrapping_key_wrong > 0 or lockstep_packager_wrapping_key_wrong_channels > 0
        for: 10s
        labels: {severity: page}
        annotations:
          summary: 'The wrapping key of a node at {{ $labels.place }} is missing or wrong.'
          channels: '{{ range printf "group by (channel) (lockstep_troubled_channel{trouble=%q})" "wrapping_key" | query | sortByLabel "channel" }}{{ .Labels.channel }} {{ end }}'
      - alert: LockstepClockDiffers
        expr: lockstep_store_clock_off_seconds > 0 or lockstep_control_clock_step_seconds > 0
        for: 1m
        labels: {severity: warn}
        annotations:
          summary: 'A clock at {{ $labels.place }} is {{ $value | humanizeDuration }} from the cluster''s time.'
      - alert: LockstepBadInput
        expr: sum by (job, place) (lockstep_store_channels_outranked) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: 'The input of {{ $value }} channels is worse at {{ $labels.place }} than at another site.'
          channels: '{{ range printf "group by (channel) (lockstep_troubled_channel{trouble=%q,place=%q})" "outranked" $labels.place | query | sortByLabel "channel" }}{{ .Labels.channel }} {{ end }}'
      - alert: LockstepProgrammeBlank
        expr: max by (job) (sum by (job, place) (lockstep_store_channels_blank)) > 0
        for: 20s
        labels: {severity: page}
        annotations:
          summary: '{{ $value }} channels are publishing black, frozen or silent media.'
          channels: '{{ range printf "group by (channel) (lockstep_troubled_channel{trouble=%q})" "blank" | query | sortByLabel "channel" }}{{ .Labels.channel }} {{ end }}'
      - alert: LockstepLinkDown
        expr: |
          (
            lockstep_store_peer_up{role="store"} == 0
            or label_replace(lockstep_packager_store_up == 0, "peer", "$1", "store", "(.*)")
          )
          unless on (peer) label_replace(up{job="lockstep"} == 0, "peer", "$1", "instance", "(.*)")
        for: 1m
        labels: {severity: warn}
        annotations:
          summary: '{{ $labels.instance }} does not hear {{ $labels.peer }}, which is running.'
      - alert: LockstepCopiesUnrepaired
        expr: lockstep_store_unrepaired_copies > 0
        for: 15m
        labels: {severity: warn}
        annotations:
          summary: '{{ $labels.instance }} has yet to fetch {{ $value }} decided segments.'
      - alert: LockstepUploadsRefused
        expr: increase(lockstep_store_refusals_total[2m]) > 0
        for: 3m
        labels: {severity: warn}
        annotations:
          summary: '{{ $labels.instance }} keeps refusing uploads; the cause is "{{ $labels.cause }}".'

  - name: lockstep-storage
    rules:
      - alert: LockstepDiskFailing
        expr: lockstep_store_disk_refusing == 1 or increase(lockstep_store_write_failures_total[5m]) > 0
        labels: {severity: page}
        annotations:
          summary: 'The disk of {{ $labels.instance }} is full or fails writes.'
      - alert: LockstepDiskFilling
        expr: lockstep_store_disk_filling == 1
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: '{{ $labels.instance }} is short of room, and frees segments early.'
      - alert: LockstepDiskSlow
        expr: histogram_quantile(0.99, rate(lockstep_store_votes_sync_seconds_bucket[2m])) > 0.256
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: '1% of syncs at {{ $labels.instance }} take over {{ $value | humanizeDuration }}.'
      - alert: LockstepCorruption
        expr: |
          increase(lockstep_store_corrupt_copies_total[1h]) > 0
          or lockstep_store_suspect_copies > 0
          or increase(lockstep_packager_corrupt_fetches_total[1h]) > 0
          or increase(lockstep_archive_damaged_reads_total[1h]) > 0
        labels: {severity: warn}
        annotations:
          summary: '{{ $labels.instance }} read bytes that failed their checksum, or could not read them.'
      - alert: LockstepDeletesFailing
        expr: |
          increase(lockstep_store_failed_deletes_total[15m]) > 0
          or increase(lockstep_archive_failed_deletes_total[15m]) > 0
          or lockstep_archive_frees_nothing == 1
        for: 30m
        labels: {severity: warn}
        annotations:
          summary: '{{ $labels.instance }} cannot delete what has expired.'
      - alert: LockstepArchiveBehind
        expr: lockstep_archive_failing_channels > 0 or lockstep_archive_waiting_seconds > 300
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: '{{ $labels.instance }} is not recording everything.'
      - alert: LockstepArchiveUnclaimed
        expr: lockstep_archive_unclaimed > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: 'The archive of {{ $labels.place }} is refused or out of reach, and does not count.'
      - alert: LockstepArchivesDisagree
        expr: lockstep_archive_disagreeing_channels > 0
        labels: {severity: page}
        annotations:
          summary: 'The archive of {{ $labels.place }} has other outcomes than the rest, on {{ $value }} channels.'
      - alert: LockstepArchiveIncomplete
        expr: lockstep_archive_holed_channels > 0 or lockstep_archive_filling_channels > 0
        for: 30m
        labels: {severity: warn}
        annotations:
          summary: 'The archive of {{ $labels.place }} lacks recordings of {{ $value }} channels.'
      - alert: LockstepRetentionShortened
        expr: lockstep_archive_retention_pending > 0
        labels: {severity: page}
        annotations:
          summary: 'The archive of {{ $labels.place }} will start deleting more within a day.'
      - alert: LockstepExpiryWaits
        expr: lockstep_archive_expiry_waits > 0 or lockstep_archive_deleting_suspended > 0
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: 'The archive of {{ $labels.place }} deletes nothing until the control log lets it.'
      - alert: LockstepDiskAwaitsArchives
        expr: max_over_time(lockstep_store_channels_unarchived[2m]) > 0
        labels: {severity: page}
        annotations:
          summary: '{{ $labels.instance }} is running out of room, because too few archives hold {{ $value }} channels.'

  - name: lockstep-upkeep
    rules:
      - alert: LockstepConfigRefused
        expr: lockstep_config_refused == 1
        for: 1m
        labels: {severity: warn}
        annotations:
          summary: '{{ $labels.instance }} has a cluster file that was edited and not applied, or cannot be read.'
      - alert: LockstepConfigBehind
        expr: lockstep_config_confirmed == 0 and on () max(lockstep_control_quorum) == 1
        for: 1m
        labels: {severity: warn}
        annotations:
          summary: '{{ $labels.instance }} hears no control member, and may have missed a change to the plan.'
      - alert: LockstepConfigMismatch
        expr: lockstep_store_channels_mismatched > 0 or lockstep_packager_mismatched_channels > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: '{{ $labels.instance }} and another node configure {{ $value }} channels differently.'
          channels: '{{ range printf "group by (channel) (lockstep_troubled_channel{trouble=%q,instance=%q})" "mismatched" $labels.instance | query | sortByLabel "channel" }}{{ .Labels.channel }} {{ end }}'
      - alert: LockstepControlNoQuorum
        expr: max(lockstep_control_quorum) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: 'The control log has no quorum, so no channel can be created, extended or ended.'
      - alert: LockstepControlMember
        expr: lockstep_control_member_troubled == 1
        for: 2m
        labels: {severity: warn}
        annotations:
          summary: 'The control member in {{ $labels.instance }} takes no part.'
      - alert: LockstepControlFork
        expr: max(lockstep_control_forks) > 0
        labels: {severity: page}
        annotations:
          summary: 'A node had changes to the plan that the control log has lost.'
      - alert: LockstepNoRoomToMend
        expr: max(lockstep_control_unmended_channels) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: '{{ $value }} channels have lost a store or an encoder, and no other at its site can take them.'
      - alert: LockstepSlowNode
        expr: max by (node) (lockstep_control_slow_node_stalled_ratio) > 0
        for: 2m
        labels: {severity: warn}
        annotations:
          summary: '{{ $labels.node }} waits for its processors for {{ $value | humanizePercentage }} of the time.'
      - alert: LockstepClockSkew
        expr: lockstep_store_source_offset_max_seconds > 30
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: 'A source is {{ $value | humanizeDuration }} from the clock of {{ $labels.instance }}.'
      - alert: LockstepViewerCertificateExpiring
        expr: lockstep_packager_viewer_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        labels: {severity: warn}
        annotations:
          summary: 'The certificate that {{ $labels.instance }} shows to viewers ends in {{ $value | humanizeDuration }}.'
      - alert: LockstepCallerCertificateExpiring
        expr: min by (holder) (lockstep_control_caller_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warn}
        annotations:
          summary: 'The certificate of {{ $labels.holder }} ends in {{ $value | humanizeDuration }}.'
      - alert: LockstepCertificateExpiring
        expr: lockstep_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warn}
        annotations:
          summary: 'The certificate of {{ $labels.instance }} ends in {{ $value | humanizeDuration }}.'
