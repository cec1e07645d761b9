# The Java client's CPU time
