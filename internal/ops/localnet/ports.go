package localnet

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"

	"github.com/lanternwall/lanternwall/federation"
)

// A federation's ports are one block, below the range from which any common
// system draws the local ports of outgoing connections. So nothing takes the
// port of a server that is being restarted.
const (
	// portsPerServer is how many consecutive ports are set aside for each
	// server. It listens on the first five; the others are the caller's.
	portsPerServer = 32

	blockSize = 8 * portsPerServer // the lock and spare ports, then seven servers
	firstPort = 40 * blockSize
	numBlocks = 88
)

// A Port names one of a server's ports by its offset.
type Port int

// The ports on which a server listens.
const (
	Clients Port = iota
	Peers
	_ // unused, as with `lanternwall init`
	Web
	Private
	// Spare is the first of a server's ports that it does not use.
	Spare
)

// Addresses says where the servers of a federation run.
type Addresses struct {
	Hosts    [federation.Size]string
	BasePort int
}

// Of returns the host and port of one of a server's ports. Server 0 stands
// for the block's first ports, which from Spare on are free for other programs.
func (a Addresses) Of(server int, p Port) string {
	return net.JoinHostPort(a.Hosts[max(server, 1)-1], strconv.Itoa(a.Number(server, p)))
}

// Listen returns the address on which to listen to be reached at a.Of(server, p).
// A host's name may not be that of any of its interfaces, so only loopback
// addresses are bound as they are.
func (a Addresses) Listen(server int, p Port) string {
	if net.ParseIP(a.Hosts[max(server, 1)-1]).IsLoopback() {
		return a.Of(server, p)
	}
	return ":" + strconv.Itoa(a.Number(server, p))
}

// Local returns the address of a port that is served on loopback only.
func (a Addresses) Local(server int, p Port) string {
	return loopback(a.Number(server, p))
}

// Number returns the number of one of a server's ports.
func (a Addresses) Number(server int, p Port) int {
	return a.BasePort + server*portsPerServer + int(p)
}

func loopback(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

// Reserve finds a block of free loopback ports and locks it until release is
// called or the process ends. The lock is a listener on the block's first
// port, so the kernel itself keeps two runs from choosing the same block.
func Reserve() (a Addresses, release func(), err error) {
	for _, block := range rand.Perm(usableBlocks()) {
		base := firstPort + block*blockSize
		lock, err := net.Listen("tcp", loopback(base))
		if err != nil {
			continue
		}
		if !portsFree(base+1, base+blockSize) {
			lock.Close()
			continue
		}
		a.BasePort = base
		for i := range a.Hosts {
			a.Hosts[i] = "127.0.0.1"
		}
		return a, func() { lock.Close() }, nil
	}
	return a, nil, errors.New("no block of loopback ports is free; stop other demos or drills and try again")
}

func portsFree(from, to int) bool {
	for port := from; port < to; port++ {
		l, err := net.Listen("tcp", loopback(port))
		if err != nil {
			return false
		}
		l.Close()
	}
	return true
}

// usableBlocks leaves out the blocks that a Linux with an unusual setting draws from.
func usableBlocks() int {
	setting, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	var lowest int
	fmt.Sscan(string(setting), &lowest)
	if lowest < firstPort+16*blockSize {
		return numBlocks // there is no such setting, or no room below it
	}
	return min(numBlocks, (lowest-firstPort)/blockSize)
}
