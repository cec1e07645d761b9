{{- /*
One member of each shard may be evicted at a time. maxUnavailable would not do: Kubernetes subtracts
it from the size of the whole StatefulSets.
*/ -}}
{{- $memberCounts := dict }}
{{- range include "currant.listPods" . | fromJson }}
  {{- $shard := toString (int .shard) }}
  {{- $_ := set $memberCounts $shard (add1 (get $memberCounts $shard | default 0)) }}
{{- end }}
{{- range $shard, $memberCount := $memberCounts }}
{{- if gt $memberCount 1 }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-shard-{{ $shard }}
  labels:
    {{- include "currant.formatLabels" $ | nindent 4 }}
spec:
  minAvailable: {{ sub $memberCount 1 }}
  selector:
    matchLabels:
      {{- include "currant.formatLabels" $ | nindent 6 }}
      apps.kubernetes.io/pod-index: {{ $shard | quote }}
{{- end }}
{{- end }}
