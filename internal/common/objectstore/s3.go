package objectstore

import (
	"context"
	"io"
	"net/http"
	"strings"

	"github.com/minio/minio-go/v7"
)

const (
	maxAttempts = 3
	// maxIdleConnections covers the parallel reads of a search.
	maxIdleConnections = 64
)

type s3Backend struct {
	core   *minio.Core
	bucket string
}

func newS3Backend(location Location, credentialsPath string) (*s3Backend, error) {
	options := &minio.Options{Secure: location.endpoint.Scheme == "https", Region: location.region, BucketLookup: minio.BucketLookupDNS, MaxRetries: maxAttempts}
	if location.usesPathStyle {
		options.BucketLookup = minio.BucketLookupPath
	}
	transport, err := minio.DefaultTransport(options.Secure)
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost, options.Transport = maxIdleConnections, transport
	options.Creds, err = loadCredentials(credentialsPath)
	if err != nil {
		return nil, err
	}
	core, err := minio.NewCore(location.endpoint.Host, options)
	return &s3Backend{core, location.bucket}, err
}

func (b *s3Backend) readObject(ctx context.Context, name string, offset, size int64, output io.Writer) error {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+size-1); err != nil {
		return err
	}
	body, _, _, err := b.core.GetObject(ctx, b.bucket, name, options)
	switch response := minio.ToErrorResponse(err); {
	case response.Code == minio.NoSuchKey:
		return ErrNotFound
	case response.StatusCode == http.StatusRequestedRangeNotSatisfiable:
		return nil
	case err != nil:
		return err
	}
	defer body.Close()
	_, err = io.Copy(output, io.LimitReader(body, size))
	return err
}

// writeObject sends no checksum, because its callers read the object back.
func (b *s3Backend) writeObject(ctx context.Context, name string, content *io.SectionReader) error {
	_, err := b.core.Client.PutObject(ctx, b.bucket, name, content, content.Size(), minio.PutObjectOptions{DisableMultipart: true, DisableContentSha256: true})
	return err
}

func (b *s3Backend) listObjects(ctx context.Context, directory, startAfter string, limit int) (objects []Object, _ error) {
	options := minio.ListObjectsOptions{Prefix: directory, MaxKeys: limit, Recursive: true}
	if startAfter != "" {
		options.StartAfter = directory + startAfter
	}
	for object := range b.core.ListObjectsIter(ctx, b.bucket, options) {
		if object.Err != nil {
			return nil, object.Err
		}
		objects = append(objects, Object{strings.TrimPrefix(object.Key, directory), object.Size})
		if len(objects) == limit {
			break
		}
	}
	return objects, nil
}

func (b *s3Backend) deleteObject(ctx context.Context, name string) error {
	return b.core.RemoveObject(ctx, b.bucket, name, minio.RemoveObjectOptions{})
}
