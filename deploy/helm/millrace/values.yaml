# The image that you built from deploy/Dockerfile.
image: millrace:0.7.0
imagePullSecrets: []

# Drain the highest-numbered nodes before you lower this.
nodes: 3

# Holds the folder that `millrace secure` made. Default: RELEASE-keys.
keysSecret: ""

# A node's heap is up to half of its memory. There is no CPU limit, since throttling delays results.
cpu: "2"
memory: 8Gi
javaOptions: ""

# Kubernetes cannot change these once the release is installed.
storage: 100Gi
storageClass: ""

# Each pod has a machine of its own, and is its own rack. To survive the loss of a zone, name a label that gives
# each pod its zone, such as topology.kubernetes.io/zone.
rackLabel: ""

nodeSelector: {}
tolerations: []
clusterDomain: cluster.local
port: 7400
