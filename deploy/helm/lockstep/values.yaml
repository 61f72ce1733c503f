# The text of the cluster file: --set-file clusterFile=cluster.yaml. Each of its nodes gets a pod, a volume and a Service of its name.
clusterFile: ""

# The sites and regions that run in this Kubernetes cluster. With none, all of them do. The simulated source is called "source".
places: []

# The topology.kubernetes.io/zone of each site or region. Sites that run in one Kubernetes cluster must each have their own.
zones: {}

# Built from deploy/container/Containerfile.
image: lockstep

# A Secret with files of the credentials folder. A pod sees only those that it needs.
credentials: lockstep-certs

# If set, cert-manager makes the nodes' certificates: {kind: Issuer, name: lockstep}.
issuerRef: {}

# Before a store or an encoder stops, it runs `lockstep status --can-stop` as this user, for so long at most.
canStop:
  user: can-stop
  seconds: 300

# If set, the pod RELEASE-operator-0 has this user's credential, for `kubectl exec`.
operator: ""

# Each node's Service. Between Kubernetes clusters, use LoadBalancer. Annotations are templates, in which .name is the node's.
service:
  type: ClusterIP
  annotations: {}

# Each region's Service for viewers, REGION-viewers, which leads to its packagers that are ready.
viewers:
  type: ClusterIP
  annotations: {}

# The UDP ports on which encoders listen for feeds, SRT included.
feedPorts: []

storageClass: ""

# For each role: the size of its volume, its container's resources, and any more of its container's and pod's keys.
store: {disk: 100Gi, resources: {}, envFrom: [], volumeMounts: [], volumes: []}
packager: {disk: 100Gi, resources: {}, envFrom: [], volumeMounts: [], volumes: []}
encoder: {disk: 20Gi, resources: {}, envFrom: [], volumeMounts: [], volumes: []}
source: {disk: 1Gi, resources: {}, envFrom: [], volumeMounts: [], volumes: []}
