# Bug 1362: the chart passed `ack_hold: off` as `false`

Fixed. A model found it by rendering the chart. No release has the chart.

Helm reads YAML 1.1, in which an unquoted `off` is a boolean. The chart rendered `CURRANT_SET_ACK_HOLD=false`, with which a node refuses to start.
`helm upgrade` restarts no pod, so it would succeed, and the error would appear only when a pod is next recreated.

The template now maps that value back to `off`. No other setting has a keyword that YAML converts. `HelmChartEndToEndTest` renders it.
