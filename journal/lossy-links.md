# Links that lose packets
