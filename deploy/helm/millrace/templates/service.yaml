apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- include "millrace.labels" . | nindent 4 }}
spec:
  clusterIP: None
  # Nodes must find each other before any of them can be ready.
  publishNotReadyAddresses: true
  selector: {{- include "millrace.labels" . | nindent 4 }}
  ports:
    - {name: https, port: {{ .Values.port }}}
    - {name: peers, port: {{ add1 .Values.port }}}
