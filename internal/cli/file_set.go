package cli

import (
	"errors"
	"os"
)

// fileSet opens files and closes them together. After an error it opens no more.
type fileSet struct {
	files []*os.File
	err   error
}

func (f *fileSet) addFile(open func(string) (*os.File, error), path string) (file *os.File) {
	if f.err == nil {
		file, f.err = open(path)
		if f.err == nil {
			f.files = append(f.files, file)
		}
	}
	return file
}

// createFile truncates or creates path, unless it is already in the set.
func (f *fileSet) createFile(path string) *os.File {
	existing, _ := os.Stat(path)
	for _, file := range f.files {
		if opened, _ := file.Stat(); os.SameFile(existing, opened) {
			f.err = newUsageError("output file %s is also used as %s", path, file.Name())
		}
	}
	return f.addFile(os.Create, path)
}

// closeFiles returns err together with any error from opening or closing a file.
func (f *fileSet) closeFiles(err error) error {
	for _, file := range f.files {
		err = errors.Join(err, file.Close())
	}
	return errors.Join(f.err, err)
}
