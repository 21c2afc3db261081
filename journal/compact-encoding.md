# Fewer bytes on a real wire

[protocol.md](../docs/protocol.md#the-compact-encoding) has the format. Percentages are a home node's traffic over the payments' own bytes, at 400 payments a second.

## The problem

We advertised an overhead of 2 to 4%, counted at the socket. A home user's cap counts every packet. A capture at an MTU of 1,500 showed about four times as much.
Each packet has 66 bytes of headers, and most draw an acknowledgement that has 66 more.
