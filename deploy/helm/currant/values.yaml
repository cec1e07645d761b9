# The text of conf/topology.json; pass it with --set-file. Each node's host must be the DNS name of
# its pod, STATEFULSET-SHARD.RELEASE.NAMESPACE.svc.DOMAIN.
topology: ""

# The regions that this release runs, each with the placement of its pods. For example:
#   east: {nodeSelector: {topology.kubernetes.io/region: us-east-1}, tolerations: []}
regions: {}

# An existing Secret with the secret files of `cluster configure`. Default: the release's name.
secretName: ""

# Settings of every node, by the names in docs/settings.md. They override those of the chart.
settings: {}

# Further JVM options of every node.
javaOptions: ""

image:
  repository: currant
  # Default: the chart's appVersion.
  tag: ""
  pullPolicy: IfNotPresent
  pullSecrets: []

# The heap and the row cache follow the memory limit. A CPU limit would stall reads.
resources:
  requests: {cpu: "4", memory: 16Gi}
  limits: {memory: 16Gi}

storage:
  size: 100Gi
  # Default: the cluster's default class.
  className: ""

# The number of I/O threads follows the host's cores, and assumes that no other node runs there.
onePodPerHost: true

# The directory on each host that keeps the markers of its pods. With "", a recreated pod loses its
# marker, and serves only once it has reached every peer.
markerHostPath: /run/currant

metricsPort: 9740
podAnnotations: {}
