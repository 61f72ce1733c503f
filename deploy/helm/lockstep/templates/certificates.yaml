{{- if .Values.issuerRef }}
{{- range include "lockstep.nodes" . | fromJsonArray }}
{{- if eq .role "source" }}{{ fail "the simulated source needs certificates from `lockstep certs`, and cannot run with issuerRef" }}{{ end }}
---
apiVersion: cert-manager.io/v1
kind: Certificate
metadata:
  name: {{ .name | quote }}
spec:
  secretName: {{ .name }}-certificate
  issuerRef: {{ toJson $.Values.issuerRef }}
  commonName: {{ .name | quote }}
  subject: {organizationalUnits: [{{ .role }}], localities: [{{ quote .place }}]}
  {{- $host := regexReplaceAll ":[0-9]+$" .address "" | trimAll "[]" }}
  {{ regexMatch "^[0-9.]+$|:" $host | ternary "ipAddresses" "dnsNames" }}: [{{ quote $host }}]
  usages: [digital signature, client auth, server auth]
  privateKey: {algorithm: ECDSA, rotationPolicy: Always}
  # It is renewed with four months left, well before an alert would warn of its end.
  duration: 8760h
  additionalOutputFormats: [{type: CombinedPEM}]
{{- end }}
{{- end }}
