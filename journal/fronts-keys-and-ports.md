# Fronts: keys, ports and browsers

**Result.** A front shakes hands with a key that its server certifies, and the server signs every Status for that one connection. Fronts link on the peer port, under protocols of their own.
They share the server's ports on one machine, and its name on several. They hold browsers' tunnels, and no key of HTTPS.

## What a stolen front may do

The first design had only a certificate that expires by round. A review, before any code, showed that this was not enough:

- Clients believe a Status on three servers' word. One stolen front and two liars could report a copy to half of the suspects, and so hold their posts and find a sender.
- A client that joins or returns has verified no recent round, and a newsroom never has. For them nothing expires.
- A server on an old disk would sign expired certificates, so no client would show it a head.
- All who connected together would drop together, every hour.

| option | why, or why not |
| --- | --- |
| a time in the certificate | A client's clock may be years wrong. It helps only newsrooms |
| say that a front counts as its server | Then ten fronts are ten ways to be one of the two |
| **sign each Status with the connection's exporter** | It ends the first two. It costs the server one signature for each Status, the wire 65 bytes, and a client two checks for each handshake |

The certificate stays, because a client shows its key in the handshake, before any Status. Renewals go down the open connection. A client that meets an expired one shows its head under a new key.
The certificate is stapled as an OCSP response. So the X.509 certificate still has no extensions, and other diallers needed no new check: they see a wrong key.

## The list

It is a file in the home, which the server reads four times a second and at each front's handshake. A call to the private port would not work on a stopped server, and that port gives no authority.
It is in no backup. A restore would otherwise let a stolen front back in, silently. Adding a few fronts again is cheap.

## One port

With `SO_REUSEPORT`, a second server on the same port would start, and take half the clients.

| option | why, or why not |
| --- | --- |
| bind alone, and allow sharing afterwards | A front that hangs would keep its server from restarting |
| an abstract Unix socket as a lock | The unit allows none, and its name does not know that `:7401` and `127.0.0.1:7401` clash |
| **the UDP port as a lock** | It has TCP's rules, and ends with the process. If another program has it, the server binds alone |

Only the last was built. Sharing needs one user for both processes, which the threat model says.

## Browsers

A browser's tunnel is one long response and many short requests. Those may reach different processes. And the name that leads to a front also serves the site, and answers ACME.

| option | why, or why not |
| --- | --- |
| pass the web port's bytes to the server | The server would still hold every browser |
| a name and a certificate for each front | Clients would need new addresses, and fronts a disk |
| give fronts the key of HTTPS | A thief would keep it for months |
| **the server signs each handshake, and passes stray uploads on by the tunnel's prefix** | Chosen. It is HTTP/2 from the standard library, on two more connections |

`BenchmarkUpload`, one run of 1,000 on one core, with the browser and all three processes in one: 74 µs for an upload that reaches its tunnel's holder, and 285 µs by way of another front and the server.
So the guide advises one front on each machine for a crowd of browsers. No large crowd of browsers was run.

A first version read a stray upload with `io.ReadAll`, and lost one of 64 KiB in about 300. The web port counts the line ends in each read, and takes too many for headers. Running the test ten times showed it.

Serving the site over HTTP/2 had a trap, found by reading. A dropped reader's deadline could be set just after its handler's end, which HTTP/1 allows and HTTP/2 does not. The handler now waits for it.

## Dead addresses

Go tries a name's addresses in the resolver's order, and without a deadline waits minutes for a silent one. `anyaddress` shuffles them, and starts another every 250 ms.
