{{- range include "lockstep.nodes" . | fromJsonArray }}
{{- $role := get $.Values .role }}
{{- $atSite := has .role (list "store" "encoder") }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .name | quote }}
spec:
  serviceName: {{ .name | quote }}
  replicas: 1
  # A rolling update would restart every node at the same moment, since each has a set of its own.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {lockstep/node: {{ .name | quote }}}
  template:
    metadata:
      labels:
        app.kubernetes.io/name: lockstep
        app.kubernetes.io/instance: {{ $.Release.Name | quote }}
        lockstep/node: {{ .name | quote }}
        lockstep/role: {{ .role }}
        lockstep/place: {{ .place | quote }}
    spec:
      {{- with get $.Values.zones .place }}
      nodeSelector: {topology.kubernetes.io/zone: {{ quote . }}}
      {{- end }}
      terminationGracePeriodSeconds: {{ add 60 (ternary $.Values.canStop.seconds 0 $atSite) }}
      {{- include "lockstep.podSecurity" . | nindent 6 }}
      containers:
        - name: lockstep
          image: {{ $.Values.image | quote }}
          args:
            - {{ .role }}
            - --config=/etc/lockstep/cluster.yaml
            - --name={{ .name }}
            - --probes=:7100
            {{- if eq .role "store" }}
            - --format-if-new
            {{- end }}
          ports:
            {{- range .ports }}
            - {name: {{ .name }}, protocol: {{ .protocol }}, containerPort: {{ .targetPort }}}
            {{- end }}
          readinessProbe: {httpGet: {path: /readyz, port: 7100}, periodSeconds: 2, timeoutSeconds: 2}
          # A node that is only overloaded catches up sooner than one that is restarted.
          livenessProbe: {httpGet: {path: /livez, port: 7100}, periodSeconds: 10, timeoutSeconds: 10, failureThreshold: 6}
          {{- if $atSite }}
          lifecycle:
            preStop:
              exec:
                command:
                  - /usr/local/bin/lockstep
                  - status
                  - --config=/etc/lockstep/cluster.yaml
                  - --user={{ $.Values.canStop.user }}
                  - --can-stop={{ .place }}
                  - --wait={{ $.Values.canStop.seconds }}s
          {{- end }}
          {{- include "lockstep.containerSecurity" . | nindent 10 }}
          resources: {{ toJson $role.resources }}
          envFrom: {{ toJson $role.envFrom }}
          volumeMounts:
            - {name: files, mountPath: /etc/lockstep, readOnly: true}
            - {name: data, mountPath: /var/lib/lockstep}
            - {name: tmp, mountPath: /tmp}
            {{- range $role.volumeMounts }}
            - {{ toJson . }}
            {{- end }}
      volumes:
        - {name: tmp, emptyDir: {}}
        {{- range $role.volumes }}
        - {{ toJson . }}
        {{- end }}
        - name: files
          projected:
            defaultMode: 0440
            sources:
              - secret:
                  name: {{ $.Release.Name }}-cluster-file
                  items: [{key: cluster.yaml, path: cluster.yaml}]
              - secret:
                  name: {{ $.Values.credentials }}
                  items:
                    - {key: ca.pem, path: certs/ca.pem}
                    {{- if $atSite }}
                    - {key: {{ $.Values.canStop.user }}.pem, path: certs/{{ $.Values.canStop.user }}.pem}
                    {{- end }}
              - secret:
                  {{- if $.Values.issuerRef }}
                  name: {{ .name }}-certificate
                  items: [{key: tls-combined.pem, path: certs/{{ .name }}.pem}]
                  {{- else }}
                  name: {{ $.Values.credentials }}
                  items: [{key: {{ .name }}.pem, path: certs/{{ .name }}.pem}]
                  {{- end }}
              {{- if has .role (list "store" "packager") }}
              - secret:
                  name: {{ $.Values.credentials }}
                  optional: true
                  items:
                    - {key: wrapping.key, path: certs/wrapping.key}
                    {{- if eq .role "store" }}
                    - {key: {{ .place }}-ingest.secret, path: certs/{{ .place }}-ingest.secret}
                    {{- end }}
              {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: {requests: {storage: {{ $role.disk }}}}
{{- end }}
