# The rig

[The rig](../rig/README.md) grew from the network of the check and from `bench/slow-links`, which both stand on it.
