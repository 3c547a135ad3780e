package client

// Identity returns the client's DER certificate and the Signer of its key. An auditor signs its challenges with them.
func (c *Client) Identity() (certificate []byte, signer Signer) {
	credentials := c.identity.Load().credentials
	return credentials.Certificate, NewSigner(credentials.Key)
}
