# The cost of a request that shares no packet
