{{- with .Values.operator }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-operator
spec:
  serviceName: {{ $.Release.Name }}-operator
  selector:
    matchLabels: {lockstep/operator: {{ $.Release.Name | quote }}}
  template:
    metadata:
      labels: {lockstep/operator: {{ $.Release.Name | quote }}}
    spec:
      terminationGracePeriodSeconds: 1
      {{- include "lockstep.podSecurity" . | nindent 6 }}
      containers:
        - name: lockstep
          image: {{ $.Values.image | quote }}
          command: [sleep, infinity]
          env: [{name: LOCKSTEP_USER, value: {{ quote . }}}]
          {{- include "lockstep.containerSecurity" . | nindent 10 }}
          volumeMounts: [{name: files, mountPath: /etc/lockstep, readOnly: true}, {name: tmp, mountPath: /tmp}]
      volumes:
        - {name: tmp, emptyDir: {}}
        - name: files
          projected:
            defaultMode: 0440
            sources:
              - secret:
                  name: {{ $.Release.Name }}-cluster-file
                  items: [{key: cluster.yaml, path: cluster.yaml}]
              - secret:
                  name: {{ $.Values.credentials }}
                  items: [{key: ca.pem, path: certs/ca.pem}, {key: {{ . }}.pem, path: certs/{{ . }}.pem}]
{{- end }}
