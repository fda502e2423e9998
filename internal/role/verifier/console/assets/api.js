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

async function sendRequest(path, parameters, signal) {
  let response;
  try {
    response = await fetch(`${path}?${new URLSearchParams(parameters)}`, { headers: { Authorization: `Bearer ${getToken()}` }, signal });
  } catch {
    throw new Error("The verifier is not responding. Check that it is running and reachable.");
  }
  if (response.status === 401) {
    signOut("That token is unknown, expired or revoked.");
  }
  if (!response.ok) {
    const { error } = await response.json().catch(() => ({ error: `the verifier replied with HTTP status ${response.status}` }));
    throw new Error(error[0].toUpperCase() + error.slice(1));
  }
  return response;
}

export async function fetchJSON(name, parameters) {
  const timeoutMilliseconds = 15_000;
  return (await sendRequest(`api/${name}`, parameters, AbortSignal.timeout(timeoutMilliseconds))).json();
}

export async function downloadFile(fileName, path, parameters) {
  const urlLifetimeMilliseconds = 60_000;
  const url = URL.createObjectURL(await (await sendRequest(path, parameters)).blob());
  Object.assign(document.createElement("a"), { href: url, download: fileName }).click();
  setTimeout(() => URL.revokeObjectURL(url), urlLifetimeMilliseconds);
}
