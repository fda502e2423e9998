package httpapi

import (
	"encoding/json"
	"net/http"
)

// ErrorResponse is the body of every HTTP error.
type ErrorResponse struct {
	Error string `json:"error"`
}

// WriteJSON sends value as a JSON response.
func WriteJSON(response http.ResponseWriter, statusCode int, value any) {
	response.Header().Set("Content-Type", "application/json")
	response.Header().Set("X-Content-Type-Options", "nosniff")
	response.WriteHeader(statusCode)
	// The status line is sent, so a failure here cannot be reported to the client.
	_ = json.NewEncoder(response).Encode(value)
}

// WriteError sends err as an ErrorResponse.
func WriteError(response http.ResponseWriter, statusCode int, err error) {
	WriteJSON(response, statusCode, ErrorResponse{Error: err.Error()})
}
