{{- /* Nodes read these files only at their start, and learn later topologies from each other. */ -}}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
  labels:
    {{- include "currant.formatLabels" . | nindent 4 }}
data:
  topology.json: {{ .Values.topology | quote }}
  prepare-marker.sh: {{ .Files.Get "files/prepare-marker.sh" | quote }}
  {{- range $name, $pod := include "currant.listPods" . | fromJson }}
  {{ $name }}.conf: |
    node_id={{ $pod.id }}
    topology_file=topology.json
    data_directory=/var/lib/currant/{{ $pod.id }}
  {{- end }}
