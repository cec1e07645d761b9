{{/*
Returns, as JSON, the topology's nodes in the regions of this release: by pod name, each with
id, region, shard, statefulSet, port and peerPort.
*/}}
{{- define "currant.listPods" -}}
{{- $topology := required "topology is empty; pass --set-file topology=conf/topology.json" .Values.topology | mustFromJson -}}
{{- $regions := concat $topology.regions ($topology.reading_regions | default list) -}}
{{- if not .Values.regions -}}
  {{- fail (printf "regions is empty; it must have an entry for each of %v that this release runs" $regions) -}}
{{- end -}}
{{- range $name, $_ := .Values.regions -}}
  {{- if not (has $name $regions) -}}
    {{- fail (printf "regions has '%s'; the topology has the regions %v" $name $regions) -}}
  {{- end -}}
{{- end -}}
{{- $pods := dict -}}
{{- range concat $topology.nodes ($topology.read_replicas | default list) -}}
  {{- if and (hasKey $.Values.regions .region) (not .removed_version) -}}
    {{- $address := get .addresses .region -}}
    {{- $suffix := printf "-%d.%s.%s.svc" (int .shard) $.Release.Name $.Release.Namespace -}}
    {{- if not (regexMatch (printf "^[a-z0-9][a-z0-9-]*%s[.:]" (regexQuoteMeta $suffix)) $address) -}}
      {{- fail (printf "node %s has the address %s; its host must start with STATEFULSET%s" .id $address $suffix) -}}
    {{- end -}}
    {{- $pod := splitList "." $address | first -}}
    {{- if hasKey $pods $pod -}}
      {{- fail (printf "the nodes %s and %s have the same pod, %s" (get $pods $pod).id .id $pod) -}}
    {{- end -}}
    {{- $_ := set $pods $pod (dict
          "id" .id
          "region" .region
          "shard" (int .shard)
          "statefulSet" (regexReplaceAll "-[0-9]+$" $pod "")
          "port" (splitList ":" $address | last)
          "peerPort" (get .peer_addresses .region | splitList ":" | last)) -}}
  {{- end -}}
{{- end -}}
{{- toJson $pods -}}
{{- end -}}

{{- define "currant.formatLabels" -}}
app.kubernetes.io/name: currant
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end -}}
