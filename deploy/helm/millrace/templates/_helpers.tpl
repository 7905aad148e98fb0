{{- define "millrace.labels" -}}
app.kubernetes.io/name: millrace
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* A pod's host is its name, a dot and this. It is the node's identity, so it must never change. */}}
{{- define "millrace.domain" -}}
{{ .Release.Name }}.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{/* Every node, or the first 17, so that init is refused while any of them has data. */}}
{{- define "millrace.join" -}}
{{- range $index := until (int (min .Values.nodes 17)) -}}
{{ if $index }},{{ end }}{{ $.Release.Name }}-{{ $index }}.{{ include "millrace.domain" $ }}:{{ $.Values.port }}
{{- end }}
{{- end }}
