{{- /* Gives each pod its DNS name. Nodes must reach each other before they are ready. */ -}}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels:
    {{- include "currant.formatLabels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    {{- include "currant.formatLabels" . | nindent 4 }}
  ports:
    - {name: client, port: 7400, targetPort: client}
    - {name: metrics, port: {{ .Values.metricsPort }}, targetPort: metrics}
