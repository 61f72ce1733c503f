{{- $regions := list }}
{{- range $node := include "lockstep.nodes" . | fromJsonArray }}
{{- if eq .role "packager" }}{{ $regions = append $regions .place }}{{ end }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .name | quote }}
  annotations: {{ tpl (toYaml $.Values.service.annotations) $node | nindent 4 }}
spec:
  type: {{ $.Values.service.type }}
  # A store becomes ready only by talking to the others.
  publishNotReadyAddresses: true
  selector: {lockstep/node: {{ .name | quote }}}
  ports: {{ toJson .ports }}
{{- end }}
{{- range uniq $regions }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ . }}-viewers
  annotations: {{ tpl (toYaml $.Values.viewers.annotations) (dict "name" .) | nindent 4 }}
spec:
  type: {{ $.Values.viewers.type }}
  selector: {lockstep/role: packager, lockstep/place: {{ quote . }}}
  ports: [{name: viewers, port: 80, targetPort: viewers}]
{{- end }}
