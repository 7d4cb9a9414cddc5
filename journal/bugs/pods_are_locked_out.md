# Kubernetes' modes and variables stopped jobs

**How it showed.** In an imitation of Kubernetes, a Secret was refused, a replacement pod could not enter the meeting folder, and
a Service called `ferry-0` stopped every job. An etcd 3.4 with a configuration file gave only "404 page not found".

**Cause.** For a pod with an `fsGroup`, Kubernetes opens Secrets and every folder of a volume to that group, at each mount. ferry took any right
of a group for a stranger's. `FERRY_0_PORT=tcp://...` looked like a mistyped `FERRY_PORT`.

**Fix.** A group's rights count unless it is the user's own: the process is in it, no other user is known to be, and it has the user's
name or none. The folder must also have the set-group-ID bit, as Kubernetes leaves it, and is closed again at once. Any variable
that ends in `_PORT` and holds a URL is passed over. The message names etcd's gateway.

**Not chosen.** To trust any file of root's: a cluster's `root:users` would let everybody in. To trust a named group without listed
members: a directory service need not list them. To look for Kubernetes' variables: they say nothing of who is in a group.

**Test.** `stories.pods_share_secret_and_volume`, which runs the manifest's command; `Variables.OfModuleFilesAndKubernetesStopNoJob`;
`stories.etcd_without_gateway_is_explained`. No real Kubernetes was to be had.

**A hole that the review closed.** A directory service that is down may answer "no such group", so a shared group passed for the user's own. A missing name now counts
only if `/etc/nsswitch.conf` lists no directory service for groups that is installed. Being listed is not enough, since images list `sss` without having it.
The story has a module that knows no group.
