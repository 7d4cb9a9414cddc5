# The time of every call
