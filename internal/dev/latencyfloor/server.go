package main

import (
	"context"
	"io"
	"net"
	"sync"
	"time"
)

const (
	messageBytes   = 512
	requestTimeout = 10 * time.Second
)

// peer is a connection that has one request at a time, and is opened again after a failure.
type peer struct {
	address string
	mutex   sync.Mutex
	conn    net.Conn
}

func (p *peer) requestWrite() (err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.conn == nil {
		if p.conn, err = net.DialTimeout("tcp", p.address, requestTimeout); err != nil {
			return err
		}
	}
	message := make([]byte, messageBytes)
	if err = p.conn.SetDeadline(time.Now().Add(requestTimeout)); err == nil {
		_, err = p.conn.Write(message)
	}
	if err == nil {
		_, err = io.ReadFull(p.conn, message)
	}
	if err != nil {
		p.conn.Close()
		p.conn = nil
	}
	return err
}

func (p *peer) disconnect() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.conn != nil {
		p.conn.Close()
	}
}

// syncedFile is an os.File.
type syncedFile interface {
	io.WriterAt
	Sync() error
}

// serveWrites gives each client its own connections to the followers, so that clients do not queue behind each other.
func serveWrites(ctx context.Context, listener net.Listener, file syncedFile, followerAddresses []string) error {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for {
		client, err := listener.Accept()
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		go func() {
			followers := make([]*peer, len(followerAddresses))
			for index, address := range followerAddresses {
				followers[index] = &peer{address: address}
				defer followers[index].disconnect()
			}
			defer client.Close()
			for serveWrite(client, file, followers) == nil {
			}
		}()
	}
}

func serveWrite(client net.Conn, file syncedFile, followers []*peer) error {
	message := make([]byte, messageBytes)
	if _, err := io.ReadFull(client, message); err != nil {
		return err
	}
	results := make(chan error, len(followers))
	for _, follower := range followers {
		go func() { results <- follower.requestWrite() }()
	}
	if _, err := file.WriteAt(message, 0); err != nil {
		return err
	} else if err := file.Sync(); err != nil {
		return err
	}
	requiredCount := (len(followers) + 1) / 2
	for remainingCount := len(followers); requiredCount > 0; remainingCount-- {
		if err := <-results; err == nil {
			requiredCount--
		} else if remainingCount <= requiredCount {
			return err
		}
	}
	_, err := client.Write(message)
	return err
}
