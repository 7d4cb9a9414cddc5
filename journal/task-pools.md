# Pools
