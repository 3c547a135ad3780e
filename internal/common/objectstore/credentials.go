package objectstore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// credentialsLifetime is the time until the file is read again, so that its keys can be rotated.
const credentialsLifetime = time.Minute

func loadCredentials(path string) (*credentials.Credentials, error) {
	keyID, secret := os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	if path == "" && keyID != "" && secret != "" {
		return credentials.NewStaticV4(keyID, secret, os.Getenv("AWS_SESSION_TOKEN")), nil
	}
	file := &credentialsFile{path: cmp.Or(path, os.Getenv("AWS_SHARED_CREDENTIALS_FILE"))}
	if file.path == "" {
		return nil, errors.New("there are no credentials, expected a credentials file, or AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	_, err := file.Retrieve()
	return credentials.New(file), err
}

// credentialsFile is a credentials.Provider.
type credentialsFile struct {
	credentials.Expiry
	path string
}

// Retrieve does not pass on a syntax error, which would quote the secret.
func (f *credentialsFile) Retrieve() (credentials.Value, error) {
	value, err := (&credentials.FileAWSCredentials{Filename: f.path}).RetrieveWithCredContext(nil)
	if _, isPathError := errors.AsType[*fs.PathError](err); isPathError {
		return credentials.Value{}, fmt.Errorf("read the credentials: %w", err)
	}
	if err != nil || value.AccessKeyID == "" {
		return credentials.Value{}, fmt.Errorf("%s is invalid, expected a [default] section with aws_access_key_id and aws_secret_access_key", f.path)
	}
	f.SetExpiration(time.Now().Add(credentialsLifetime), 0)
	return value, nil
}

func (f *credentialsFile) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return f.Retrieve()
}
