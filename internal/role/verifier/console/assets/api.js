// The token is kept in sessionStorage, so it is private to this origin and tab.
const tokenKey = "vinterdb-token";

export const getToken = () => sessionStorage.getItem(tokenKey);
export const setToken = (token) => sessionStorage.setItem(tokenKey, token);

/** Returns whether the token of session includes scope. */
export const hasScope = ({ scopes }, scope) => scopes.includes(scope) || scopes.includes("admin") || (scope === "audit" && scopes.includes("disclose"));

/** Deletes the token and dispatches "signout", whose detail is reason. */
export function signOut(reason) {
  sessionStorage.removeItem(tokenKey);
  dispatchEvent(new CustomEvent("signout", { detail: reason }));
}

/** Resolves to the response and its body as a Blob. */
async function sendRequest(path, parameters, timeoutMilliseconds) {
  let response, body;
  try {
    response = await fetch(`${path}?${new URLSearchParams(parameters)}`,
      { headers: { Authorization: `Bearer ${getToken()}` }, signal: AbortSignal.timeout(timeoutMilliseconds) });
    body = await response.blob();
  } catch {
    throw new Error("The verifier is not responding. Check that it is running and reachable.");
  }
  if (response.status === 401) {
    signOut("That token is unknown, expired or revoked.");
  }
  if (!response.ok) {
    const { error } = await new Response(body).json().catch(() => ({ error: `the verifier replied with HTTP status ${response.status}` }));
    throw new Error(error[0].toUpperCase() + error.slice(1));
  }
  return { response, body };
}

export async function fetchJSON(name, parameters) {
  const timeoutMilliseconds = 15_000;
  return JSON.parse(await (await sendRequest(`api/${name}`, parameters, timeoutMilliseconds)).body.text());
}

/** Saves the response as a file, and resolves to its headers. */
export async function downloadFile(fileName, path, parameters) {
  const timeoutMilliseconds = 120_000, urlLifetimeMilliseconds = 60_000;
  const { response, body } = await sendRequest(path, parameters, timeoutMilliseconds);
  const url = URL.createObjectURL(body);
  Object.assign(document.createElement("a"), { href: url, download: fileName }).click();
  setTimeout(() => URL.revokeObjectURL(url), urlLifetimeMilliseconds);
  return response.headers;
}
