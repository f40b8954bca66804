# Alerts on a gateway's metrics. Several gateways that see one thing raise one alert.
# Route by the label "firm" to hear first of your own servers.
groups:
  - name: ledgerwatch
    rules:
      - alert: LedgerwatchServerExposed
        # A proof is for ever, so the alert ends when the firms have evicted the server.
        expr: >-
          max by (server, firm) (ledgerwatch_server_state{state="exposed"}) == 1
          unless on (server) ledgerwatch_server_evicted == 1
        labels: {severity: critical}
        annotations:
          summary: "There is a proof against {{ $labels.server }} of {{ $labels.firm }}."
          action: Save the proof from the console, and have the firms evict the server.

      - alert: LedgerwatchServerSuspected
        expr: max by (server, firm) (ledgerwatch_server_state{state="suspected"}) == 1
        for: 2m # a restart or a short partition clears itself
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} of {{ $labels.firm }} leaves a challenge unanswered."
          action: This proves no guilt. Ask its firm to start or reconnect it.

      - alert: LedgerwatchServerUnreachable
        expr: >-
          max by (server, firm) (ledgerwatch_server_reachable) == 0
          unless on (server) (ledgerwatch_server_state{state!="trusted"} == 1 or ledgerwatch_server_evicted == 1)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} of {{ $labels.firm }} does not answer."
          action: Ask its firm to start it, and stop no other server of its shards meanwhile.

      - alert: LedgerwatchServerAdmitsLoss
        # An admission stays on the record for ever, so this tells only of those of the last hour.
        expr: >-
          max by (server, firm) (ledgerwatch_server_admitted_losses)
          > max by (server, firm) (min_over_time(ledgerwatch_server_admitted_losses[1h]))
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} of {{ $labels.firm }} admits that it has lost a ledger."
          action: This proves no guilt. Ask its firm whether it lost or restored a disk, and if not, consider evicting the server.

      - alert: LedgerwatchAuditBehind
        expr: max(ledgerwatch_audit_lag_seconds) > 60
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The audit is {{ $value | humanizeDuration }} behind, so a lie would be caught late."
          action: Find the server in ledgerwatch_server_audit_lag_seconds, and look at its processor and disk.

      - alert: LedgerwatchServerHasNoTime
        expr: max by (server, firm) (ledgerwatch_server_no_time_seconds) > 30
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} of {{ $labels.firm }} lacks the union's time, and so takes no writes."
          action: Run `ledgerwatch status`, which names the councillors that it does not hear. Start or reconnect them.

      - alert: LedgerwatchCouncilHasNoQuorum
        expr: max(ledgerwatch_council_voting - ledgerwatch_council_quorum) < 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The council has lost its quorum, so a shard stops if any of its members fails or restarts.
          action: Restart no server. Run `ledgerwatch status`, which names the councillors to start.

      - alert: LedgerwatchCouncilHasNoneToSpare
        expr: max(ledgerwatch_council_voting - ledgerwatch_council_quorum) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The council is one failure from losing its quorum.
          action: Stop no other councillor. Run `ledgerwatch status`, which names those to start.

      - alert: LedgerwatchShardsNotServing
        expr: min(ledgerwatch_shards - ledgerwatch_shards_serving) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards do not serve this firm."
          action: Run `ledgerwatch status`, which names them, with the reason and the remedy.

      - alert: LedgerwatchWritesSalvaged
        expr: max by (server, firm) (ledgerwatch_server_salvage_files) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.server }} of {{ $labels.firm }} has {{ $value }} files of writes that a recovery may have given up."
          action: Copy the files that `ledgerwatch status` names, and deal with them with `ledgerwatch salvage`.

      - alert: LedgerwatchArchiveLags
        expr: max by (server, firm) (ledgerwatch_server_archive_lag_seconds) > 3
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "The archive of {{ $labels.server }} of {{ $labels.firm }} is {{ $value | humanizeDuration }} behind."
          action: Run `ledgerwatch status` for the reason. Mend it within the charter's retention, or the archive gets a gap.

      - alert: LedgerwatchArchiveHasNewGap
        expr: max by (server, firm) (ledgerwatch_server_archive_gaps - min_over_time(ledgerwatch_server_archive_gaps[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: "The archive of {{ $labels.server }} of {{ $labels.firm }} has {{ $value }} new gaps."
          action: Run `ledgerwatch archive verify`, and get a copy of another firm's archive that has those entries.

      - alert: LedgerwatchNoArchive
        expr: max by (server, firm) (ledgerwatch_server_has_archive) == 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} of {{ $labels.firm }} keeps no archive."
          action: Start it with --archive, so that its history outlives its disk.

      - alert: LedgerwatchDiskLow
        expr: min by (server, firm) (ledgerwatch_server_disk_free_bytes / ledgerwatch_server_disk_size_bytes) < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.server }} of {{ $labels.firm }} has {{ $value | humanizePercentage }} left."
          action: Add space. If ledgerwatch_server_log_bytes keeps growing, see whether it stands in for a server that is away.

      - alert: LedgerwatchDiskFilling
        expr: >-
          min by (server, firm) (
            predict_linear(ledgerwatch_server_disk_free_bytes[1h], 4 * 3600)
            and ledgerwatch_server_disk_free_bytes / ledgerwatch_server_disk_size_bytes < 0.4
          ) < 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.server }} of {{ $labels.firm }} will be full within four hours."
          action: Add space or drain it. A server whose disk is full stops.

      - alert: LedgerwatchOperationsFailing
        expr: >-
          sum by (instance) (rate(ledgerwatch_operations_total{outcome=~"refused|unknown"}[5m]))
          / sum by (instance) (rate(ledgerwatch_operations_total[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the operations at {{ $labels.instance }} fail."
          action: The gateway's log gives the reason.

      - alert: LedgerwatchGatewayDown
        expr: up{job="ledgerwatch"} == 0 or absent(up{job="ledgerwatch"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A gateway cannot be scraped, so it raises none of the other alerts.
          action: Start it, and read its log.
