package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/lanternwall/lanternwall/internal/client/folder"
	"github.com/lanternwall/lanternwall/internal/sys/envproxy"
)

// checkProxy refuses to let a client connect directly if its owner may think that it will not. A client
// takes its proxy only from --proxy, which the folder remembers: an environment is too easily lost.
func (f *clientFlags) checkProxy(passphrase string) error {
	if f.proxy != "" {
		return nil
	}
	variable, _ := envproxy.Check()
	if variable == "" {
		return nil
	}
	file, _ := os.ReadFile(filepath.Join(f.home, folder.IdentityFile))
	id, err := folder.OpenIdentity(file, passphrase)
	if errors.Is(err, folder.ErrLocked) || errors.Is(err, folder.ErrPassphrase) || err == nil && id.Proxy != "" {
		return err
	}
	return fmt.Errorf("%s is set, but a client does not use it, so nothing was sent: "+
		"give --proxy with a URL like socks5://127.0.0.1:9050, or --proxy none to connect directly", variable)
}
