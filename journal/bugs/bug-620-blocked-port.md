# Bug 620: nobody noticed a blocked port for clients

**How it showed.** With a firewall in front of a server's port for clients, every `status` said that all was well. Clients used the other six, so the federation had one fewer to spare.

**The cause.** Servers only ever dialled each other's peer ports.

| option | why, or why not |
| --- | --- |
| warn when a server has no clients | A small federation often has none at some server |
| the server dials its own address | That does not pass an outer firewall, and fails behind many routers that forward ports |
| **each peer connects to that port** | It sees what a client sees, unless the firewall lets the peers in alone |

**The fix.** A server connects to each peer's port for clients every eleven periods, and sends nothing. After two failures in a row, a period apart, `status` says so.

**The cost.** Six TCP connections in five minutes. A firewall that lets only the peers through is still not noticed.

**The test** is `TestStatusNamesAClientPortThatNobodyCanConnectTo`, which has only lost its mark.
