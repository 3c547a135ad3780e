package chaos

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
)

// readJSONFile leaves value unchanged if path does not exist.
func readJSONFile(path string, value any) error {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return json.Unmarshal(content, value)
}

// writeJSONFile replaces path atomically. It does not sync, because only running processes read it.
func writeJSONFile(path string, value any) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", content, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
