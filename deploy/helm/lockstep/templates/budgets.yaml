# A budget sees only this release. The hook that runs --can-stop answers for the sites that are elsewhere.
{{- range $name, $roles := dict "sites" (list "store" "encoder") "regions" (list "packager") }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $name }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/instance: {{ $.Release.Name | quote }}}
    matchExpressions: [{key: lockstep/role, operator: In, values: {{ toJson $roles }}}]
{{- end }}
