# The file may hold feeds' passphrases. Running nodes read it again by themselves, so a change restarts no pod.
apiVersion: v1
kind: Secret
metadata:
  name: {{ .Release.Name }}-cluster-file
data:
  cluster.yaml: {{ b64enc .Values.clusterFile | quote }}
