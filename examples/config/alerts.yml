# Prometheus alert rules. They expect the scrape job for relays to be named sidelink-relay.
# They need a scrape and an evaluation each minute, which is Prometheus's default, or more often.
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
      - alert: RelayShedding
        expr: max_over_time(sidelink_relay_streams_admitted_ratio[1m]) < 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is overloaded, and serves {{ $value | humanizePercentage }} of its streams"}
      - alert: LedgerNotSaving
        expr: rate(sidelink_relay_ledger_entries_expired_total[3m]) > 0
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
  - name: sidelink-repairs
    rules:
      # Cars that are cut off can report nothing, but they leave with no last report, unlike those that park.
      # Both of these go on firing until cars are back.
      - alert: RepairsCutOff
        expr: >
          (sum(increase(sidelink_relay_last_streams_lost_total[4m]))
             > 2 * sum(increase(sidelink_relay_last_cars_left_total[4m]))
           or sum(ALERTS{alertname="RepairsCutOff", alertstate="firing"}))
          and sum(sidelink_relay_cars) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The last streams fell silent together, and no car has reached a relay since"}
      - alert: CarsVanished
        expr: >
          sum(sidelink_relay_cars) < (sum(sidelink_relay_cars offset 3m) >= 100) / 2
          or sum(sidelink_relay_cars) < sum(max_over_time(sidelink_relay_cars[1h])) / 2
             and sum(ALERTS{alertname="CarsVanished", alertstate="firing"})
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Over half of the cars have left the relays within minutes; {{ $value }} remain"}
      - record: sidelink:frames_lost:rate
        expr: >
          rate(sidelink_relay_frames_due_total[150s]) - rate(sidelink_relay_frames_shown_total[150s])
          - rate(sidelink_relay_frames_missed_elsewhere_total[150s])
      - alert: RepairsRescueNothing
        expr: >
          sum(sidelink:frames_lost:rate) > 0.02 * (sum(rate(sidelink_relay_frames_due_total[150s])) > 10)
          and sum(sidelink:frames_lost:rate) > 50 * sum(rate(sidelink_relay_frames_rescued_total[150s]))
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Cars lose {{ $value | humanize }} frames a second, and repairs rescue next to none"}
      - alert: SiteRescuesNothing
        expr: >
          sidelink:frames_lost:rate > 0.02 * (rate(sidelink_relay_frames_due_total[150s]) > 300)
          and sidelink:frames_lost:rate > 50 * rate(sidelink_relay_frames_rescued_total[150s])
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Repairs rescue next to no frames at {{ $labels.instance }}"}
      - alert: CarTwins
        expr: max by (car) (sidelink_relay_car_twins) > 0
        labels: {severity: critical}
        annotations: {summary: "Two cars are using the key of car {{ $labels.car }}"}
  - name: sidelink-limits
    rules:
      # Every relay has the whole fleet's figures. One that is cut off has old ones, perhaps of the last month.
      - record: sidelink:month_is_fresh
        expr: sidelink_relay_month_age_seconds < 600 and sidelink_relay_month_end_timestamp_seconds > time()
      - record: sidelink:limit_spent_bytes
        expr: max by (of) (sidelink_relay_limit_spent_bytes and on (instance) sidelink:month_is_fresh)
      - record: sidelink:limit_bytes
        expr: max by (of) (sidelink_relay_limit_bytes and on (instance) sidelink:month_is_fresh)
      # At the pace of the last day. On a month's first day there is none.
      - record: sidelink:limit_forecast_bytes
        expr: >
          sidelink:limit_spent_bytes
          + (sidelink:limit_spent_bytes - sidelink:limit_spent_bytes offset 1d)
            * scalar(max(sidelink_relay_month_end_timestamp_seconds) - time()) / 86400
          and on () time() - max(sidelink_relay_month_start_timestamp_seconds) > 86400 + 600
      - alert: LimitNear
        expr: (sidelink:limit_spent_bytes / sidelink:limit_bytes >= 0.8) < 1
        labels: {severity: warning}
        annotations: {summary: "{{ $value | humanizePercentage }} of the monthly limit of {{ $labels.of }} is spent"}
      - alert: LimitReached
        expr: sidelink:limit_spent_bytes >= sidelink:limit_bytes
        labels: {severity: critical}
        annotations: {summary: "The monthly limit of {{ $labels.of }} is spent, so its repairs have stopped"}
      - alert: LimitWillBePassed
        expr: >
          sidelink:limit_forecast_bytes / sidelink:limit_bytes > 1
          and sidelink:limit_spent_bytes < sidelink:limit_bytes
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "At the last day's pace, {{ $labels.of }} needs {{ $value | humanizePercentage }} of its monthly limit"}
      - alert: CarsNearLimit
        expr: max(sidelink_relay_cars_near_limit and on (instance) sidelink:month_is_fresh) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} cars have used 80% of their own monthly limits"}
      - alert: CarsWillPassLimit
        expr: >
          max(sidelink_relay_cars_heading_past_limit and on (instance) sidelink:month_is_fresh) > 0
          and time() - max(sidelink_relay_month_start_timestamp_seconds) > 7 * 86400
        for: 1d
        labels: {severity: info}
        annotations: {summary: "At their pace in this month, {{ $value }} cars will reach their own limits"}
      - alert: LimitsUnread
        expr: sidelink_relay_month_age_seconds > 600
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot read the month's spending, so its cars under a shared limit will lose their repairs"}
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
      - alert: RadioKeysPublic
        expr: count(sidelink_car_radio_keys_public == 1) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Anyone with the city file can follow {{ $value }} cars on the radio; rotate the fleet's key"}
      - alert: RadioKeepsAnAddress
        expr: count(sidelink_car_radio_keeps_an_address == 1) > 0
        for: 15m
        labels: {severity: info}
        annotations: {summary: "{{ $value }} cars can be followed by an address that their radios keep; their logs say which"}
      - alert: CarBelowFloor
        expr: rate(sidelink_car_frames_below_floor_total[10m]) > 0.5 * rate(sidelink_car_frames_sent_total[10m])
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} streams under its floor rate, so it gets no repairs"}
