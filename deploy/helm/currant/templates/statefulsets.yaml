{{- $pods := include "currant.listPods" . | fromJson }}
{{- $podCounts := dict }}
{{- range $pods }}
  {{- $_ := set $podCounts .statefulSet (add1 (get $podCounts .statefulSet | default 0)) }}
{{- end }}
{{- $image := printf "%s:%s" .Values.image.repository (.Values.image.tag | default .Chart.AppVersion) }}
{{- $userId := 10001 }}
{{- $settings := dict
      "cluster_secret_file" "/etc/currant/secrets/cluster.secret"
      "client_password_file" "/etc/currant/secrets/client.password"
      "read_only_password_file" "/etc/currant/secrets/read-only.password"
      "admin_password_file" "/etc/currant/secrets/admin.password"
      "users_file" "/etc/currant/secrets/users.conf"
      "tls_ca_file" "/etc/currant/secrets/ca.crt"
      "tls_key_file" "/etc/currant/secrets/ca.key"
      "listen_host" "$(POD_IP)"
      "metrics_host" "$(POD_IP)"
      "metrics_port" .Values.metricsPort
      "marker_directory" (.Values.markerHostPath | empty | ternary "auto" "/run/currant") }}
{{- range $name, $value := .Values.settings }}
  {{- /* JSON has no exponent for a large integer, unlike Go's default format. */}}
  {{- $_ := set $settings $name (kindIs "string" $value | ternary $value (toJson $value)) }}
{{- end }}
{{- /* Helm reads an unquoted off as the boolean false. */}}
{{- if eq (get $settings "ack_hold") "false" }}
  {{- $_ := set $settings "ack_hold" "off" }}
{{- end }}
{{- range $name, $podCount := $podCounts }}
{{- $firstPod := get $pods (printf "%s-0" $name) | default dict }}
{{- range $shard := until (int $podCount) }}
  {{- $pod := get $pods (printf "%s-%d" $name $shard) | default dict }}
  {{- if or (not $pod) (ne $pod.region $firstPod.region) }}
    {{- fail (printf "the pods of StatefulSet %s must serve the shards 0 to %d of one region" $name (sub $podCount 1)) }}
  {{- end }}
{{- end }}
{{- $placement := get $.Values.regions $firstPod.region }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels:
    {{- include "currant.formatLabels" $ | nindent 4 }}
spec:
  serviceName: {{ $.Release.Name }}
  replicas: {{ $podCount }}
  # No pod is ready before `cluster init`, which needs all of them.
  podManagementPolicy: Parallel
  # Rolling updates of all StatefulSets would restart the voters of one shard together.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels:
      {{- include "currant.formatLabels" $ | nindent 6 }}
      app.kubernetes.io/component: {{ $name | quote }}
  template:
    metadata:
      labels:
        {{- include "currant.formatLabels" $ | nindent 8 }}
        app.kubernetes.io/component: {{ $name | quote }}
      annotations: {{ toJson $.Values.podAnnotations }}
    spec:
      terminationGracePeriodSeconds: 90
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{ toJson $.Values.image.pullSecrets }}
      nodeSelector: {{ $placement.nodeSelector | default dict | toJson }}
      tolerations: {{ $placement.tolerations | default list | toJson }}
      {{- if $.Values.onePodPerHost }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  {{- include "currant.formatLabels" $ | nindent 18 }}
      {{- end }}
      securityContext:
        runAsUser: {{ $userId }}
        runAsGroup: {{ $userId }}
        runAsNonRoot: true
        fsGroup: {{ $userId }}
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      {{- if $.Values.markerHostPath }}
      initContainers:
        - name: prepare-marker
          image: {{ $image | quote }}
          imagePullPolicy: {{ $.Values.image.pullPolicy }}
          command: [sh, /etc/currant/config/prepare-marker.sh, /var/lib/currant, /run/currant, "{{ $userId }}"]
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          resources: {{ toJson $.Values.resources }}
          securityContext:
            runAsUser: 0
            runAsNonRoot: false
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL], add: [CHOWN, DAC_OVERRIDE]}
          volumeMounts:
            - {name: config, mountPath: /etc/currant/config, readOnly: true}
            - {name: data, mountPath: /var/lib/currant, readOnly: true}
            - {name: markers, mountPath: /run/currant, subPathExpr: "{{ $.Release.Namespace }}.$(POD_NAME)"}
      {{- end }}
      containers:
        - name: currant
          image: {{ $image | quote }}
          imagePullPolicy: {{ $.Values.image.pullPolicy }}
          args: [server, --config, "/etc/currant/config/$(POD_NAME).conf"]
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: CURRANT_NODE_JAVA_OPTIONS, value: {{ $.Values.javaOptions | quote }}}
            {{- range $setting, $value := $settings }}
            - {name: CURRANT_SET_{{ upper $setting }}, value: {{ $value | quote }}}
            {{- end }}
          ports:
            - {name: client, containerPort: {{ $firstPod.port }}}
            - {name: peer-tcp, containerPort: {{ $firstPod.peerPort }}}
            - {name: peer-udp, containerPort: {{ $firstPod.peerPort }}, protocol: UDP}
            - {name: metrics, containerPort: {{ $.Values.metricsPort }}}
          startupProbe:
            httpGet: {path: /health, port: metrics}
            periodSeconds: 2
            timeoutSeconds: 3
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /health, port: metrics}
            periodSeconds: 10
            timeoutSeconds: 3
            failureThreshold: 6
          # Only the disruption budgets use this, and an isolated node must not count there.
          readinessProbe:
            httpGet: {path: /ready, port: metrics}
            periodSeconds: 1
            timeoutSeconds: 3
            failureThreshold: 1
          resources: {{ toJson $.Values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/currant/config, readOnly: true}
            - {name: secrets, mountPath: /etc/currant/secrets, readOnly: true}
            - {name: data, mountPath: /var/lib/currant}
            - {name: temporary, mountPath: /tmp}
            {{- if $.Values.markerHostPath }}
            - {name: markers, mountPath: /run/currant, subPathExpr: "{{ $.Release.Namespace }}.$(POD_NAME)"}
            {{- end }}
      volumes:
        - {name: config, configMap: {name: {{ $.Release.Name }}}}
        # 288 is the mode 0440.
        - {name: secrets, secret: {secretName: {{ $.Values.secretName | default $.Release.Name }}, defaultMode: 288}}
        - {name: temporary, emptyDir: {}}
        {{- if $.Values.markerHostPath }}
        - {name: markers, hostPath: {path: {{ $.Values.markerHostPath | quote }}, type: DirectoryOrCreate}}
        {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.storage.className }}
        storageClassName: {{ . | quote }}
        {{- end }}
        resources:
          requests: {storage: {{ $.Values.storage.size | quote }}}
{{- end }}
