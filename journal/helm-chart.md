# The image, the chart and the dashboard

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What the image is built from | The release archive | A stage that runs Maven would be a second way to build the product |
| Who runs `init` | The operator, once | A hook would also run after the volumes were lost and the release installed again, and found an empty cluster |
| Keys | One certificate that names every pod | One for each pod protects nothing, since any certificate of the authority counts as a node. Keys made by the chart would put the authority's key in Helm's own secret. `secure` refuses a wildcard |
| The order of starts | Parallel | In order, the first pod is never ready, since it waits for the others |
| A limit on CPU | None | A quota stops a node for tens of milliseconds, which is what [stolen time](slow-hosts-on-one-machine.md) does |
| The data folder | One level inside the volume | The node makes its folder private. On the volume's root, that would have the kubelet change every file's owner at each mount |

No image was built, and no Kubernetes or Grafana was run. The test runs the rendered command line, environment and probes as plain processes, from the files that the Dockerfile copies, and asks a real Prometheus each panel's query.
It cannot show that the base image has all that the launcher needs, that the manifests pass the API server, or what happens when a pod comes back at another IP address.
