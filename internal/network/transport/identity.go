package transport

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"net"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
)

// ErrUnknownPeer means that the other side's key belongs to no node of the current membership.
var ErrUnknownPeer = errors.New("peer key is not in the membership")

// newTLSConfig returns the configuration for both directions. The self-signed certificate only
// carries the node's key: identifyPeer replaces chain, name and expiry checks, while crypto/tls still
// verifies that the peer holds the private key.
func (endpoint *Endpoint) newTLSConfig(privateKey ed25519.PrivateKey) (*tls.Config, error) {
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, privateKey.Public(), privateKey)
	if err != nil {
		return nil, fmt.Errorf("create node certificate: %w", err)
	}
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}},
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true,
		NextProtos:                  protocolNames,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if state.NegotiatedProtocol == openProtocolName {
				return nil
			}
			_, err := endpoint.identifyPeer(state)
			return err
		},
	}, nil
}

// dialMode selects which keys the two sides of a connection accept.
type dialMode uint8

const (
	dialMember dialMode = iota // both require a member
	dialAnyKey                 // only the listener requires a member
	dialOpen                   // neither does
)

func (endpoint *Endpoint) startTLSServer(socket net.Conn) *tls.Conn {
	config := endpoint.tlsConfig.Clone()
	if len(config.NextProtos) > 0 {
		config.NextProtos = append(slices.Clip(config.NextProtos), openProtocolName)
	}
	return tls.Server(socket, config)
}

func (endpoint *Endpoint) startTLSClient(socket net.Conn, mode dialMode) *tls.Conn {
	config := endpoint.tlsConfig.Clone()
	if mode != dialMember {
		config.VerifyConnection = nil
	}
	if mode == dialOpen {
		config.NextProtos = []string{openProtocolName}
	}
	return tls.Client(socket, config)
}

// identifyPeer returns ErrUnknownPeer for a key outside the membership. If that is an Ed25519 key, it also returns
// a Node that has only the key and a name for messages.
func (endpoint *Endpoint) identifyPeer(state tls.ConnectionState) (proof.Node, error) {
	if len(state.PeerCertificates) == 0 {
		return proof.Node{}, fmt.Errorf("%w: no certificate", ErrUnknownPeer)
	}
	publicKey, isEd25519 := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if !isEd25519 {
		return proof.Node{}, fmt.Errorf("%w: the key is not Ed25519", ErrUnknownPeer)
	}
	peer, found := endpoint.findPeer(proof.PublicKey(publicKey))
	if !found {
		peer = proof.Node{Name: fmt.Sprintf("key=%x", []byte(publicKey)), PublicKey: proof.PublicKey(publicKey)}
		return peer, fmt.Errorf("%w: %s", ErrUnknownPeer, peer.Name)
	}
	return peer, nil
}

func (endpoint *Endpoint) findPeer(publicKey proof.PublicKey) (proof.Node, bool) {
	if extraPeers := endpoint.extraPeers.Load(); extraPeers != nil {
		for _, peer := range *extraPeers {
			if peer.PublicKey == publicKey {
				return peer, true
			}
		}
	}
	return endpoint.Membership().FindNodeByKey(publicKey)
}
