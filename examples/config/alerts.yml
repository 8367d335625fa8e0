# Prometheus alert rules. They expect the scrape job for relays to be named sidelink-relay.
# docs/operations.md says what to do about each.
groups:
  - name: sidelink-relay
    rules:
      - alert: RelayDown
        expr: up{job="sidelink-relay"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer; its cars are on its neighbours"}
      - alert: SeveralRelaysOut
        expr: count(up{job="sidelink-relay"} == 0 or sidelink_relay_ready == 0) > 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} relays are out; some shards may lack a majority"}
      - alert: RelayNotReady
        expr: sidelink_relay_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is not ready; sidelink status says why"}
      - alert: RelayPeersUnreachable
        expr: sidelink_relay_ledger_peers_reachable < sidelink_relay_ledger_peers / 2
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} reaches under half of its peers"}
      - alert: RelayTwins
        expr: sidelink_relay_sites_with_twins > 0
        labels: {severity: critical}
        annotations: {summary: "Two live relays have one identity; sidelink status names them"}
      - alert: RelaySlow
        expr: histogram_quantile(0.99, rate(sidelink_relay_hold_seconds_bucket[5m])) > 0.001
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} holds datagrams for over 1 ms at p99"}
      - alert: RelayDroppingDatagrams
        expr: rate(sidelink_relay_kernel_drops_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} overflows its receive buffer"}
      - alert: LedgerNotSaving
        expr: rate(sidelink_relay_ledger_entries_expired_total[2m]) > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} finds no majority for its ledger entries"}
      - alert: SiteVideoBad
        expr: >
          1 - rate(sidelink_relay_frames_shown_total[15m]) / rate(sidelink_relay_frames_due_total[15m]) > 0.15
          and rate(sidelink_relay_frames_due_total[15m]) > 30
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Cars at {{ $labels.instance }} miss {{ $value | humanizePercentage }} of their frames"}
      - alert: CarClocksWrong
        expr: rate(sidelink_relay_car_clocks_wrong_total[30m]) > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "Cars with wrong clocks attach to {{ $labels.instance }}; its log names them"}
      - alert: LedgerDiskFailing
        expr: >
          increase(sidelink_relay_ledger_store_failures_total[10m]) > 0
          or increase(sidelink_relay_ledger_files_lost_total[10m]) > 0
          or min_over_time(sidelink_relay_ledger_disk_stuck[1m]) > 0
        labels: {severity: critical}
        annotations: {summary: "The disk of {{ $labels.instance }} is full, stuck or damaged"}
      - alert: LedgerNotClosed
        expr: time() - min(sidelink_relay_ledger_oldest_open_day_timestamp_seconds) > 4 * 86400
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "A day that began {{ $value | humanizeDuration }} ago is not closed and archived"}
      - alert: LedgerInDoubt
        expr: max(sidelink_relay_ledger_shards_in_doubt) > 0
        labels: {severity: warning}
        annotations: {summary: "More disks were lost than the ledger covers, so no open day's bill is sure"}
      - alert: LedgerArchiveWanted
        expr: max by (day) (sidelink_relay_ledger_archive_wanted) > 0
        labels: {severity: warning}
        annotations: {summary: "Some bills may be short until the archive {{ $labels.day }}.db, or that month's, is restored"}
      - alert: CarsExpiring
        expr: sum(sidelink_relay_cars_expiring) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} cars expire within 14 days and have taken no renewal; sidelink expiring lists them"}
      - alert: CityFilesDiffer
        expr: >
          max(sidelink_relay_city_version) != min(sidelink_relay_city_version)
          or max(sidelink_relay_city_digest) != min(sidelink_relay_city_digest)
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Some relays have not reloaded the newest city file"}
  - name: sidelink-member
    rules:
      - alert: ReloadFailed
        expr: sidelink_relay_last_reload_successful == 0 or sidelink_car_last_reload_successful == 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} refused its new files; its log says why"}
      - alert: CredentialExpiring
        expr: >
          (sidelink_relay_credential_expiry_timestamp_seconds
          or sidelink_car_credential_expiry_timestamp_seconds) - time() < 14 * 86400
        labels: {severity: warning}
        annotations: {summary: "The credential of {{ $labels.instance }} expires within 14 days"}
      - alert: ClockWrong
        expr: sidelink_relay_clock_wrong == 1 or sidelink_car_clock_wrong == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The clock of {{ $labels.instance }} is wrong; its log says what it reads"}
      - alert: CredentialsRefusedAsExpired
        expr: >
          increase(sidelink_relay_expired_credentials_total[15m]) > 0
          or increase(sidelink_car_expired_credentials_total[15m]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} refuses members as expired; renew them, or set its clock"}
      - alert: CarNotReady
        expr: sidelink_car_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is not ready; its /ready says why"}
      - alert: CarBelowFloor
        expr: rate(sidelink_car_frames_below_floor_total[10m]) > 0.5 * rate(sidelink_car_frames_sent_total[10m])
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} streams under its floor rate, so it gets no repairs"}
