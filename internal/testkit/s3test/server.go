// Package s3test runs SeaweedFS, a real S3 server, on the loopback interface, behind a proxy that injects faults.
package s3test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/tevora-clearing/tessera/internal/common/freeport"
	"github.com/tevora-clearing/tessera/internal/common/timing"
)

const (
	// ExecutableVariable has the path of SeaweedFS's weed. If it is set, as in CI, there is no fallback to a directory.
	ExecutableVariable = "TESSERA_SEAWEEDFS"
	// BucketName is the one bucket of a Server.
	BucketName = "history"
	// Secret is the secret key of a Server, which no log may show.
	Secret = "secret-key-of-the-tests"

	keyID        = "tessera-tests"
	loopbackHost = "127.0.0.1"
	startTimeout = 2 * time.Minute
)

// FindExecutable returns the empty string if SeaweedFS is not installed.
func FindExecutable() string {
	if path, isSet := os.LookupEnv(ExecutableVariable); isSet && path != "" {
		return path
	}
	path, _ := exec.LookPath("weed")
	return path
}

// SetCredentials replaces the AWS settings of this process and its children by the static keys of a Server.
func SetCredentials() {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			_ = os.Unsetenv(name) // These calls fail only for an invalid name.
		}
	}
	_ = os.Setenv("AWS_ACCESS_KEY_ID", keyID)
	_ = os.Setenv("AWS_SECRET_ACCESS_KEY", Secret)
}

// Server is a SeaweedFS process. Its data outlasts Stop.
type Server struct {
	Directory string
	// Address is that of the S3 interface.
	Address string

	arguments []string
	command   *exec.Cmd
	exited    chan struct{}
}

// StartServer creates a server with an empty bucket in directory, and waits until it stores objects.
func StartServer(ctx context.Context, directory string) (*Server, error) {
	s := &Server{Directory: directory}
	configPath := filepath.Join(directory, "s3.json")
	config := fmt.Sprintf(`{"identities": [{"name": "tests", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin"]}]}`, keyID, Secret)
	if err := errors.Join(os.MkdirAll(directory, 0o700), os.WriteFile(configPath, []byte(config), 0o600)); err != nil {
		return nil, err
	}
	s.arguments = []string{
		"-logtostderr", "server", "-s3", "-ip=" + loopbackHost, "-ip.bind=" + loopbackHost, "-dir=" + directory, "-s3.config=" + configPath,
		"-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=4096", "-volume.max=1000", "-s3.port.iceberg=0", "-s3.iam=false",
		"-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock",
	}
	portFlags := []string{"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port.grpc", "s3.port"}
	// An outgoing connection could take an ephemeral port before the server listens on it.
	basePort, err := freeport.FindRange(len(portFlags))
	if err != nil {
		return nil, err
	}
	for index, flag := range portFlags {
		s.Address = net.JoinHostPort(loopbackHost, strconv.Itoa(basePort+index))
		s.arguments = append(s.arguments, fmt.Sprintf("-%s=%d", flag, basePort+index))
	}
	return s, s.Start(ctx)
}

// Start starts a stopped server again.
func (s *Server) Start(ctx context.Context) error {
	log, err := os.OpenFile(filepath.Join(s.Directory, "output.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command, exited := exec.Command(FindExecutable(), s.arguments...), make(chan struct{})
	command.Dir, command.Stdout, command.Stderr, command.Env = s.Directory, log, log, []string{"HOME=" + s.Directory}
	if err := command.Start(); err != nil {
		return fmt.Errorf("start SeaweedFS, whose path %s must hold: %w", ExecutableVariable, err)
	}
	s.command, s.exited = command, exited
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	go func() {
		_ = command.Wait() // The log has the cause.
		close(exited)
		cancel()
	}()
	for err = s.writeProbe(ctx); err != nil && timing.Sleep(ctx, 100*time.Millisecond); {
		err = s.writeProbe(ctx)
	}
	if err != nil {
		s.Stop()
		output, _ := os.ReadFile(log.Name())
		return fmt.Errorf("SeaweedFS did not start: %w; its log ends with %s", err, output[max(len(output)-1000, 0):])
	}
	return nil
}

func (s *Server) writeProbe(ctx context.Context) error {
	client, err := s.NewClient()
	if err != nil {
		return err
	}
	if exists, _ := client.BucketExists(ctx, BucketName); !exists {
		if err := client.MakeBucket(ctx, BucketName, minio.MakeBucketOptions{}); err != nil {
			return err
		}
	}
	const probeBytes = 1 << 20 // The filer would keep a smaller object without a volume.
	_, err = client.PutObject(ctx, BucketName, "probe", strings.NewReader(strings.Repeat("x", probeBytes)), probeBytes, minio.PutObjectOptions{})
	return err
}

// NewClient returns a client that bypasses any Proxy.
func (s *Server) NewClient() (*minio.Client, error) {
	return minio.New(s.Address, &minio.Options{Creds: credentials.NewStaticV4(keyID, Secret, ""), Region: "us-east-1", MaxRetries: 1})
}

// Stop kills the process, and waits for its exit.
func (s *Server) Stop() {
	_ = s.command.Process.Kill() // It fails if the process has exited.
	<-s.exited
}
