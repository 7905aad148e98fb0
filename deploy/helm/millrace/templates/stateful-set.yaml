apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- include "millrace.labels" . | nindent 4 }}
spec:
  serviceName: {{ .Release.Name | quote }}
  replicas: {{ .Values.nodes }}
  # No node is ready until most voters are up. An update still takes one pod at a time.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {{- include "millrace.labels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "millrace.labels" . | nindent 8 }}
    spec:
      automountServiceAccountToken: false
      # They would be named MILLRACE_..., as the node's own settings are.
      enableServiceLinks: false
      terminationGracePeriodSeconds: 60
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "millrace.labels" . | nindent 18 }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "millrace.labels" . | nindent 14 }}
      containers:
        - name: node
          image: {{ .Values.image | quote }}
          args:
            - node
            # It is a folder inside the volume, since the node keeps it to its owner, and the kubelet checks the volume's root.
            - --data-dir=/var/lib/millrace/data
            - --address=$(POD).{{ include "millrace.domain" . }}:{{ .Values.port }}
            - --join={{ include "millrace.join" . }}
            - --security=/etc/millrace-keys
            - --await-init
            {{- if .Values.rackLabel }}
            - --rack=$(RACK)
            {{- end }}
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            {{- if .Values.rackLabel }}
            - name: RACK
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['{{ .Values.rackLabel }}']"}}
            {{- end }}
            - name: MILLRACE_NODE_OPTS
              value: {{ .Values.javaOptions | quote }}
            # These two are for commands that are run in the pod.
            - name: MILLRACE_URL
              value: https://$(POD).{{ include "millrace.domain" . }}:{{ .Values.port }}
            - name: MILLRACE_CA
              value: /etc/millrace-keys/ca.pem
          ports:
            - {name: https, containerPort: {{ .Values.port }}}
            - {name: peers, containerPort: {{ add1 .Values.port }}}
          startupProbe:
            httpGet: {scheme: HTTPS, port: https, path: /v1/health}
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 900
          livenessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /v1/health}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /v1/ready}
            periodSeconds: 2
            timeoutSeconds: 2
          resources:
            requests: {cpu: {{ .Values.cpu | quote }}, memory: {{ .Values.memory | quote }}}
            limits: {memory: {{ .Values.memory | quote }}}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/millrace}
            - {name: keys, mountPath: /etc/millrace-keys, readOnly: true}
            - {name: scratch, mountPath: /tmp}
      volumes:
        - name: keys
          secret:
            secretName: {{ .Values.keysSecret | default (print .Release.Name "-keys") | quote }}
            defaultMode: 288 # 0440
        - name: scratch
          emptyDir: {}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ .Values.storage | quote }}}
