package orderstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/rpc"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"
)

const (
	// The names carry the format version of the records and of the commands.
	databaseName, socketName = "database-v1", "socket-v3"
	// maxSocketPathBytes fits sockaddr_un on Linux and on macOS.
	maxSocketPathBytes = 103
)

// useSocketPath calls use with a path of the directory's socket that fits a socket address.
func useSocketPath[T any](directory string, use func(address *net.UnixAddr) (T, error)) (result T, err error) {
	path := filepath.Join(directory, socketName)
	if len(path) > maxSocketPathBytes {
		opened, err := os.Open(directory)
		if err != nil {
			return result, err
		}
		defer opened.Close()
		path = fmt.Sprintf("/proc/self/fd/%d/%s", opened.Fd(), socketName)
	}
	return use(&net.UnixAddr{Net: "unix", Name: path})
}

// server is the backend of the process that holds the lock.
type server struct {
	*database
	lock       *flock.Flock
	listener   *net.UnixListener
	disconnect context.CancelFunc
}

// startServer releases lock if it fails.
func startServer(fileSystem vfs.FS, directory string, lock *flock.Flock, reportError func(error)) (backend, error) {
	opened, err := openDatabase(fileSystem, filepath.Join(directory, databaseName), reportError)
	if err != nil {
		return nil, errors.Join(err, lock.Unlock())
	}
	listener, err := listenPrivately(directory)
	if err != nil {
		return nil, errors.Join(err, opened.Close(), lock.Unlock())
	}
	listener.SetUnlinkOnClose(false) // Its path may name a descriptor that is closed by then.
	ctx, cancel := context.WithCancel(context.Background())
	started := &server{database: opened, lock: lock, listener: listener, disconnect: cancel}
	go started.acceptConnections(ctx)
	return started, nil
}

// listenPrivately relies on the directory's mode to keep other users from the socket.
func listenPrivately(directory string) (*net.UnixListener, error) {
	err := os.Chmod(directory, 0o700)
	if err != nil {
		return nil, err
	}
	err = os.Remove(filepath.Join(directory, socketName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return useSocketPath(directory, func(address *net.UnixAddr) (*net.UnixListener, error) { return net.ListenUnix("unix", address) })
}

func (s *server) acceptConnections(ctx context.Context) {
	dispatcher := rpc.NewServer()
	_ = dispatcher.RegisterName("Store", s) // It fails only for a type without a method like ServeCommand.
	for ctx.Err() == nil {
		connection, err := s.listener.Accept()
		if err != nil {
			time.Sleep(retryInterval)
			continue
		}
		go func() {
			stop := context.AfterFunc(ctx, func() { connection.Close() })
			defer stop()
			dispatcher.ServeConn(connection)
		}()
	}
}

// ServeCommand runs the command of another process.
func (s *server) ServeCommand(command *Command, result *[]Record) (err error) {
	*result, err = s.executeCommand(context.Background(), command)
	return err
}

func (s *server) Close() error {
	s.disconnect()
	return errors.Join(s.listener.Close(), s.database.Close(), s.lock.Unlock())
}

// connection is the backend of every other process.
type connection struct{ *rpc.Client }

func dialServer(directory string) (backend, error) {
	socket, err := useSocketPath(directory, func(address *net.UnixAddr) (*net.UnixConn, error) { return net.DialUnix("unix", nil, address) })
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errDisconnected, err)
	}
	return connection{rpc.NewClient(timeoutWriter{socket})}, nil
}

// timeoutWriter keeps a server that has stopped reading from blocking its callers without a limit.
type timeoutWriter struct{ net.Conn }

func (w timeoutWriter) Write(data []byte) (int, error) {
	_ = w.SetWriteDeadline(time.Now().Add(takeoverTimeout)) // If it fails, so does the write.
	return w.Conn.Write(data)
}

func (c connection) executeCommand(ctx context.Context, command *Command) ([]Record, error) {
	var result []Record
	call := c.Go("Store.ServeCommand", command, &result, make(chan *rpc.Call, 1))
	select {
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: %w", errDisconnected, ctx.Err())
	case <-call.Done:
	}
	remoteError, isRemote := errors.AsType[rpc.ServerError](call.Error)
	if call.Error == nil || isRemote && remoteError.Error() != errClosed.Error() {
		return result, call.Error
	}
	return nil, fmt.Errorf("%w: %w", errDisconnected, call.Error)
}
