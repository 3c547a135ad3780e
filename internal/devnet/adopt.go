package devnet

import (
	"github.com/tevora-clearing/tessera/internal/replica/rebuild"
	"github.com/tevora-clearing/tessera/internal/replica/server"
)

// AdoptDataDirectories adopts the data directories on n.Host, after the stopped devnet was copied.
func (n *Network) AdoptDataDirectories() ([]rebuild.Adoption, error) {
	ids := n.ListReplicas()
	results := make([]rebuild.Adoption, len(ids))
	return results, runParallel(len(ids), func(index int) error {
		config, err := n.LoadConfig(ids[index])
		if err == nil {
			results[index], err = server.AdoptDataDirectory(config, rebuild.AdoptionOptions{})
		}
		return err
	})
}
