package objectstore

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const expectedForms = "s3://BUCKET/PREFIX?endpoint=https://HOST:PORT&region=REGION or file:///DIRECTORY"

var s3Parameters = []string{"disable_https", "endpoint", "prefix", "region", "use_path_style"}

// Location is a parsed URL. It holds no credentials.
type Location struct {
	// Directory is set for a file:// URL, and the other fields for an s3:// URL.
	Directory string

	bucket, prefix, region string
	endpoint               *url.URL
	usesPathStyle          bool
}

// ParseLocation checks an s3:// or file:// URL. Its errors do not quote text, which may hold a misplaced secret.
func ParseLocation(text string) (Location, error) {
	parsed, err := url.Parse(text)
	switch {
	case err != nil || parsed.Fragment != "" || parsed.Opaque != "" || parsed.Scheme != "s3" && parsed.Scheme != "file":
		return Location{}, errors.New("the URL is invalid, expected " + expectedForms)
	case parsed.User != nil:
		return Location{}, errors.New("the URL has credentials, expected them in the environment or in a file")
	case parsed.Scheme == "s3":
		return parseS3Location(parsed)
	case parsed.Host != "" || parsed.RawQuery != "" || !path.IsAbs(parsed.Path):
		return Location{}, errors.New("the URL has a host, parameters or no absolute path, expected file:///DIRECTORY")
	}
	return Location{Directory: path.Clean(parsed.Path)}, nil
}

func parseS3Location(parsed *url.URL) (location Location, _ error) {
	parameters, err := url.ParseQuery(parsed.RawQuery)
	if err != nil || s3utils.CheckValidBucketNameStrict(parsed.Host) != nil {
		return location, errors.New("the URL has an invalid bucket name or invalid parameters, expected " + expectedForms)
	}
	for _, name := range slices.Sorted(maps.Keys(parameters)) {
		if !slices.Contains(s3Parameters, name) || len(parameters[name]) > 1 {
			return location, fmt.Errorf("parameter %.20q is unknown or repeated, expected %s", name, strings.Join(s3Parameters, ", "))
		}
	}
	endpoint := cmp.Or(parameters.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"))
	usesPathStyle, styleErr := strconv.ParseBool(cmp.Or(parameters.Get("use_path_style"), strconv.FormatBool(endpoint != "")))
	disablesHTTPS, schemeErr := strconv.ParseBool(cmp.Or(parameters.Get("disable_https"), "false"))
	if styleErr != nil || schemeErr != nil {
		return location, errors.New("parameter use_path_style or disable_https is invalid, expected true or false")
	}
	location = Location{
		bucket: parsed.Host, prefix: path.Join("/", parsed.Path, parameters.Get("prefix")), usesPathStyle: usesPathStyle,
		region: cmp.Or(parameters.Get("region"), os.Getenv("AWS_REGION"), "us-east-1"),
	}
	location.endpoint, err = parseEndpoint(cmp.Or(endpoint, "s3.amazonaws.com"), disablesHTTPS)
	return location, err
}

func parseEndpoint(text string, disablesHTTPS bool) (*url.URL, error) {
	switch {
	case strings.Contains(text, "://"):
	case disablesHTTPS:
		text = "http://" + text
	default:
		text = "https://" + text
	}
	endpoint, err := url.Parse(strings.TrimSuffix(text, "/"))
	if err != nil || endpoint.Host == "" || *endpoint != (url.URL{Scheme: endpoint.Scheme, Host: endpoint.Host}) || endpoint.Scheme != "http" && endpoint.Scheme != "https" {
		return nil, errors.New("the endpoint is invalid, expected https://HOST:PORT or http://HOST:PORT without credentials or a path")
	}
	return endpoint, nil
}

// Open returns the objects of l below directory, without a request. For S3 it takes the credentials
// from credentialsPath or, if that is empty, from the environment, and never from a metadata service.
func (l Location) Open(directory, credentialsPath string) (*Store, error) {
	store := &Store{prefix: strings.TrimPrefix(path.Join(l.prefix, directory), "/") + "/"}
	if l.Directory != "" {
		store.backend = newDirectoryBackend(l.Directory)
		return store, nil
	}
	var err error
	store.backend, err = newS3Backend(l, credentialsPath)
	return store, err
}
